#include "core/order/pool.h"

namespace emberline::ordering {

namespace {

// Four times what a source may have unaccepted. A node with more has fallen behind and needs a checkpoint.
constexpr std::size_t pile_parcels_max = 1024;

template <class Pile>
auto first_after(Pile& pile, Stamp stamp) {
    return std::ranges::upper_bound(pile, stamp, {}, [](const auto& pooled) { return pooled.parcel.stamp; });
}

}  // namespace

const Parcel* Pool::add(Parcel parcel, bool saved) {
    piles_.resize(std::max<std::size_t>(piles_.size(), parcel.lane + 1U));
    Pile& pile = piles_[parcel.lane];
    const auto at = first_after(pile, parcel.stamp);
    if (at != pile.begin() && std::prev(at)->parcel.stamp == parcel.stamp) {
        return nullptr;
    }
    const auto place = static_cast<std::size_t>(at - pile.begin());
    pile.insert(at, {std::move(parcel), saved});
    ++size_;
    if (pile.size() > pile_parcels_max) {
        discard(pile, std::prev(pile.end()), pile.end());
    }
    return place < pile.size() ? &pile[place].parcel : nullptr;
}

std::uint64_t Pool::count_through(std::size_t lane, Stamp stamp) const {
    if (lane >= piles_.size()) {
        return 0;
    }
    return static_cast<std::uint64_t>(first_after(piles_[lane], stamp) - piles_[lane].begin());
}

std::uint64_t Pool::count_through(Stamp stamp) const {
    std::uint64_t count = 0;
    for (std::size_t lane = 0; lane < piles_.size(); ++lane) {
        count += count_through(lane, stamp);
    }
    return count;
}

std::optional<Stamp> Pool::first_stamp() const {
    std::optional<Stamp> first;
    for (const Pile& pile : piles_) {
        if (!pile.empty()) {
            first = std::min(first.value_or(stamp_max), pile.front().parcel.stamp);
        }
    }
    return first;
}

void Pool::save_through(Stamp stamp) {
    for (Pile& pile : piles_) {
        for (Pooled& pooled : std::span{pile.begin(), first_after(pile, stamp)}) {
            if (!pooled.saved) {
                records_.save_parcel(pooled.parcel);
                pooled.saved = true;
            }
        }
    }
}

std::optional<Parcel> Pool::take_next(const View& view, Stamp through) {
    const auto rank = [&](const Pile& pile) {
        const Parcel& parcel = pile.front().parcel;
        return std::pair{parcel.stamp, view.sources[parcel.lane].member.node};
    };
    Pile* next = nullptr;
    for (Pile& pile : piles_) {
        if (!pile.empty() && pile.front().parcel.stamp <= through &&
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
        records_.erase_parcel(taken.parcel);
    }
    return std::move(taken.parcel);
}

void Pool::discard_through(Stamp stamp) {
    for (Pile& pile : piles_) {
        discard(pile, pile.begin(), first_after(pile, stamp));
    }
}

void Pool::discard_after(std::size_t lane, Stamp stamp) {
    if (lane < piles_.size()) {
        discard(piles_[lane], first_after(piles_[lane], stamp), piles_[lane].end());
    }
}

void Pool::discard(Pile& pile, Pile::iterator first, Pile::iterator last) {
    for (const Pooled& pooled : std::span{first, last}) {
        if (pooled.saved) {
            records_.erase_parcel(pooled.parcel);
        }
    }
    size_ -= static_cast<std::size_t>(last - first);
    pile.erase(first, last);
}

}  // namespace emberline::ordering
