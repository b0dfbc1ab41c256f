#pragma once

#include "core/order/records.h"

namespace emberline::ordering {

// The parcels past the frontier.
class Pool {
public:
    explicit Pool(RecordKeeper& records) : records_(records) {}

    // The pooled parcel, or null if it was a repeat or its lane is full of earlier ones.
    const Parcel* add(Parcel parcel, bool saved);
    [[nodiscard]] std::size_t size() const { return size_; }
    [[nodiscard]] std::uint64_t count_through(std::size_t lane, Stamp stamp) const;
    [[nodiscard]] std::uint64_t count_through(Stamp stamp) const;
    [[nodiscard]] std::optional<Stamp> first_stamp() const;

    template <class Visit>
    void for_each(Visit visit) const {
        for (const Pile& pile : piles_) {
            for (const Pooled& pooled : pile) {
                visit(pooled.parcel);
            }
        }
    }

    void save_through(Stamp stamp);
    // Removes the next parcel in the order, if it is stamped by `through`. Console ids break ties.
    [[nodiscard]] std::optional<Parcel> take_next(const View& view, Stamp through);
    void discard_through(Stamp stamp);
    void discard_after(std::size_t lane, Stamp stamp);

private:
    struct Pooled {
        Parcel parcel;
        bool saved = false;
    };
    using Pile = std::vector<Pooled>;  // one lane's, by stamp

    void discard(Pile& pile, Pile::iterator first, Pile::iterator last);

    RecordKeeper& records_;
    std::vector<Pile> piles_;
    std::size_t size_ = 0;
};

}  // namespace emberline::ordering
