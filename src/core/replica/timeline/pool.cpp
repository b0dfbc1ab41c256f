#include "core/replica/timeline/pool.h"

namespace emberline::ordering {

namespace {

template <class Pile>
auto first_after(Pile& pile, Stamp stamp) {
    return std::ranges::upper_bound(pile, stamp, {}, [](const auto& pooled) { return pooled.message.stamp; });
}

}  // namespace

const Message* Pool::add(Message message, bool saved) {
    piles_.resize(std::max<std::size_t>(piles_.size(), message.source_index + 1U));
    Pile& pile = piles_[message.source_index];
    const auto at = first_after(pile, message.stamp);
    if (at != pile.begin() && std::prev(at)->message.stamp == message.stamp) {
        return nullptr;
    }
    const auto place = static_cast<std::size_t>(at - pile.begin());
    pile.insert(at, {std::move(message), saved});
    ++size_;
    if (pile.size() > pile_max_) {
        discard(pile, std::prev(pile.end()), pile.end());
    }
    return place < pile.size() ? &pile[place].message : nullptr;
}

std::uint64_t Pool::count_through(std::size_t source_index, Stamp stamp) const {
    if (source_index >= piles_.size()) {
        return 0;
    }
    return static_cast<std::uint64_t>(first_after(piles_[source_index], stamp) -
                                      piles_[source_index].begin());
}

std::uint64_t Pool::count_through(Stamp stamp) const {
    std::uint64_t count = 0;
    for (std::size_t source_index = 0; source_index < piles_.size(); ++source_index) {
        count += count_through(source_index, stamp);
    }
    return count;
}

std::optional<Stamp> Pool::first_stamp() const {
    std::optional<Stamp> first;
    for (const Pile& pile : piles_) {
        if (!pile.empty()) {
            first = std::min(first.value_or(stamp_max), pile.front().message.stamp);
        }
    }
    return first;
}

void Pool::save_through(std::size_t source_index, Stamp stamp) {
    if (source_index >= piles_.size()) {
        return;
    }
    for (Pooled& pooled : std::span{piles_[source_index].begin(), first_after(piles_[source_index], stamp)}) {
        if (!pooled.saved) {
            records_.save_message(pooled.message);
            pooled.saved = true;
        }
    }
}

std::optional<Message> Pool::take_next(const View& view, Stamp through) {
    const auto rank = [&](const Pile& pile) {
        const Message& message = pile.front().message;
        return std::pair{message.stamp, view.sources[message.source_index].member.node};
    };
    Pile* next = nullptr;
    for (Pile& pile : piles_) {
        if (!pile.empty() && pile.front().message.stamp <= through &&
            (next == nullptr || rank(pile) < rank(*next))) {
            next = &pile;
        }
    }
    if (next == nullptr) {
        return std::nullopt;
    }
    Pooled taken = std::move(next->front());
    next->erase(next->begin());
    --size_;
    if (taken.saved) {
        records_.erase_message(taken.message);
    }
    return std::move(taken.message);
}

void Pool::discard_through(Stamp stamp) {
    for (Pile& pile : piles_) {
        discard(pile, pile.begin(), first_after(pile, stamp));
    }
}

void Pool::discard_after(std::size_t source_index, Stamp stamp) {
    if (source_index < piles_.size()) {
        discard(piles_[source_index], first_after(piles_[source_index], stamp), piles_[source_index].end());
    }
}

void Pool::discard(Pile& pile, Pile::iterator first, Pile::iterator last) {
    for (const Pooled& pooled : std::span{first, last}) {
        if (pooled.saved) {
            records_.erase_message(pooled.message);
        }
    }
    size_ -= static_cast<std::size_t>(last - first);
    pile.erase(first, last);
}

}  // namespace emberline::ordering
