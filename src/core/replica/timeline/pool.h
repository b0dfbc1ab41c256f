#pragma once

#include "core/replica/view/records.h"

namespace emberline::ordering {

// The messages past the commit point.
class Pool {
public:
    Pool(RecordKeeper& records, std::size_t pile_max) : records_(records), pile_max_(pile_max) {}

    // The pooled message, or null if it was a repeat or its source index is full of earlier ones.
    const Message* add(Message message, bool saved);
    [[nodiscard]] std::size_t size() const { return size_; }
    [[nodiscard]] std::uint64_t count_through(std::size_t source_index, Stamp stamp) const;
    [[nodiscard]] std::uint64_t count_through(Stamp stamp) const;
    [[nodiscard]] std::optional<Stamp> first_stamp() const;

    template <class Visit>
    void for_each(Visit visit) const {
        for (const Pile& pile : piles_) {
            for (const Pooled& pooled : pile) {
                visit(pooled.message);
            }
        }
    }

    void save_through(std::size_t source_index, Stamp stamp);
    // Removes the next message in the order, if it is stamped by `through`. Console ids break ties.
    [[nodiscard]] std::optional<Message> take_next(const View& view, Stamp through);
    void discard_through(Stamp stamp);
    void discard_after(std::size_t source_index, Stamp stamp);

private:
    struct Pooled {
        Message message;
        bool saved = false;
    };
    using Pile = std::vector<Pooled>;  // one source index's, by stamp

    void discard(Pile& pile, Pile::iterator first, Pile::iterator last);

    RecordKeeper& records_;
    std::size_t pile_max_;
    std::vector<Pile> piles_;
    std::size_t size_ = 0;
};

}  // namespace emberline::ordering
