//! One home's dirty lines, in the order of their write-back (`journal/commit-path.md`).
//!
//! Each commit moves a line to the end. In a tree that costs several cache misses, so the items that arrive in order
//! are in a linked list, and only the others are in a tree.

use std::collections::BTreeSet;

use super::VolumeVersion;
use super::pool::Pool;
use super::sectors::EntryKey;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum WriteBackOrder {
    /// As soon as the home can take it.
    Immediate,
    /// On eviction, lowest version first.
    Eviction(VolumeVersion),
}

type Item = (WriteBackOrder, EntryKey);

/// What [`WriteBackQueue::remove_item`] needs to find an item.
pub(super) enum QueuePosition {
    List { node: u32 },
    Tree(Item),
}

struct Node {
    item: Item,
    previous: Option<u32>,
    next: Option<u32>,
}

pub(super) struct WriteBackQueue {
    /// Linked in ascending order, from `first_node` to `last_node`.
    nodes: Pool<Node>,
    first_node: Option<u32>,
    last_node: Option<u32>,
    tree: BTreeSet<Item>,
}

impl Default for WriteBackQueue {
    fn default() -> Self {
        Self { nodes: Pool::with_capacity(0), first_node: None, last_node: None, tree: BTreeSet::new() }
    }
}

impl WriteBackQueue {
    pub fn len(&self) -> usize {
        self.nodes.len() + self.tree.len()
    }

    pub fn get_first_item(&self) -> Option<Item> {
        let list_item = self.first_node.map(|node| self.nodes[node].item);
        list_item.into_iter().chain(self.tree.first().copied()).min()
    }

    pub fn list_keys_in_order(&self) -> Vec<EntryKey> {
        let nodes = std::iter::successors(self.first_node, |&node| self.nodes[node].next);
        let mut items =
            Vec::from_iter(nodes.map(|node| self.nodes[node].item).chain(self.tree.iter().copied()));
        // A stable sort merges the two ascending runs in linear time.
        items.sort();
        items.into_iter().map(|(_, key)| key).collect()
    }

    /// The queue must have no item with the same key.
    pub fn insert_item(&mut self, item: Item) -> QueuePosition {
        if self.last_node.is_some_and(|last| item < self.nodes[last].item) {
            self.tree.insert(item);
            return QueuePosition::Tree(item);
        }
        let node = self.nodes.insert(Node { item, previous: self.last_node, next: None });
        *self.get_next_link(self.last_node) = Some(node);
        self.last_node = Some(node);
        QueuePosition::List { node }
    }

    pub fn remove_item(&mut self, position: QueuePosition) {
        match position {
            QueuePosition::Tree(item) => _ = self.tree.remove(&item),
            QueuePosition::List { node } => {
                let Node { previous, next, .. } = self.nodes.remove(node);
                *self.get_next_link(previous) = next;
                *next.map_or(&mut self.last_node, |next| &mut self.nodes[next].previous) = previous;
            }
        }
    }

    pub fn prefetch_item(&self, position: &QueuePosition) {
        if let QueuePosition::List { node } = *position {
            self.nodes.prefetch(node);
        }
    }

    /// Prefetches what `remove_item` changes. It reads the item, so call `prefetch_item` earlier.
    pub fn prefetch_neighbors(&self, position: &QueuePosition) {
        if let QueuePosition::List { node } = *position {
            let Node { previous, next, .. } = self.nodes[node];
            previous.into_iter().chain(next).for_each(|neighbor| self.nodes.prefetch(neighbor));
        }
    }

    fn get_next_link(&mut self, node: Option<u32>) -> &mut Option<u32> {
        node.map_or(&mut self.first_node, |node| &mut self.nodes[node].next)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn the_order_equals_that_of_a_sorted_set() {
        let mut random = rand_chacha::ChaCha20Rng::seed_from_u64(1);
        let (mut queue, mut expected, mut positions) =
            (WriteBackQueue::default(), BTreeSet::new(), BTreeMap::new());
        for counter in 0..20_000_u64 {
            let key = random.random_range(0..8);
            if let Some((item, position)) = positions.remove(&key) {
                expected.remove(&item);
                queue.remove_item(position);
            }
            let create_order = |counter| WriteBackOrder::Eviction(VolumeVersion { epoch: 1, counter });
            let order = match random.random_range(0..8) {
                0 => Some(WriteBackOrder::Immediate),
                1 => Some(create_order(counter.saturating_sub(random.random_range(0..8)))),
                2..5 => Some(create_order(counter)),
                _ => None,
            };
            if let Some(item) = order.map(|order| (order, key)) {
                expected.insert(item);
                positions.insert(key, (item, queue.insert_item(item)));
            }
            assert_eq!((queue.len(), queue.get_first_item()), (expected.len(), expected.first().copied()));
            assert_eq!(queue.list_keys_in_order(), Vec::from_iter(expected.iter().map(|&(_, key)| key)));
        }
    }
}
