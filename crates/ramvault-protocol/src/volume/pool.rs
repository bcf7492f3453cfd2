//! A slab whose slots can be prefetched, also the vacant ones that the next insertions take.

use std::ops::{Index, IndexMut};

use super::prefetch::PREFETCH_DISTANCE;
use crate::prefetch::{Access, prefetch_range};

pub(super) struct Pool<T> {
    slots: Vec<Option<T>>,
    vacant_keys: Vec<u32>,
}

impl<T> Pool<T> {
    pub fn with_capacity(capacity: usize) -> Self {
        Self { slots: Vec::with_capacity(capacity), vacant_keys: Vec::new() }
    }

    /// Takes the page faults of the first `count` insertions now. The pool must be new.
    pub fn populate(&mut self, count: u32) {
        self.slots.resize_with(count as usize, || None);
        self.vacant_keys.extend((0..count).rev());
    }

    pub fn get_capacity(&self) -> usize {
        self.slots.capacity()
    }

    pub fn len(&self) -> usize {
        self.slots.len() - self.vacant_keys.len()
    }

    pub fn insert(&mut self, value: T) -> u32 {
        if let Some(&key) = self.vacant_keys.iter().nth_back(PREFETCH_DISTANCE) {
            self.prefetch(key);
        }
        let key = self.vacant_keys.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() as u32 - 1
        });
        self.slots[key as usize] = Some(value);
        key
    }

    pub fn remove(&mut self, key: u32) -> T {
        self.vacant_keys.push(key);
        self.slots[key as usize].take().expect("the key is occupied")
    }

    pub fn get(&self, key: u32) -> Option<&T> {
        self.slots.get(key as usize)?.as_ref()
    }

    pub fn iter(&self) -> impl Iterator<Item = (u32, &T)> {
        (0..).zip(&self.slots).filter_map(|(key, slot)| Some((key, slot.as_ref()?)))
    }

    pub fn prefetch(&self, key: u32) {
        prefetch_range(
            self.slots.as_ptr().wrapping_add(key as usize).cast(),
            size_of::<Option<T>>(),
            Access::Write,
        );
    }
}

impl<T> Index<u32> for Pool<T> {
    type Output = T;

    fn index(&self, key: u32) -> &T {
        self.get(key).expect("the key is occupied")
    }
}

impl<T> IndexMut<u32> for Pool<T> {
    fn index_mut(&mut self, key: u32) -> &mut T {
        self.slots[key as usize].as_mut().expect("the key is occupied")
    }
}
