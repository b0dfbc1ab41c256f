#pragma once

#include <optional>

#include "core/order/marks.h"
#include "core/order/parcel.h"

namespace emberline {

// Where a node stands in the field, as far as its transport can tell.
struct Siting {
    std::vector<std::optional<std::uint8_t>> hops_to_voters;  // by seat
    std::vector<float> remoteness;     // by seat: its mean hops to the others; 0 if unknown
    std::optional<Seat> middle_voter;  // nearest to the others; every node should name the same
    bool operator==(const Siting&) const = default;
};

// Ordering, as a transport sees it. Everything heard must come from a node whose lineup has the same
// number as ours. The hear_ calls are hot, so they only merge; their consequences show after settle().
class OrderFeed {
public:
    virtual ~OrderFeed() = default;

    [[nodiscard]] virtual const Lineup& lineup() const = 0;
    [[nodiscard]] virtual const Marks& marks() const = 0;
    // The parcels of that lane's current source up to `stamp`. Known if marks().holding has reached
    // `stamp` and it is recent: within some thousands of parcels, and not before a restart or checkpoint.
    [[nodiscard]] virtual std::optional<std::uint64_t> count_at(Lane lane, Stamp stamp) const = 0;
    // Parcels known to exist that are past the frontier.
    [[nodiscard]] virtual std::uint64_t backlog() const = 0;

    // Repeats, void parcels and those behind the frontier are ignored.
    virtual void hear_parcel(Parcel parcel) = 0;
    virtual void hear_mark(Lane lane, Mark mark) = 0;
    virtual void hear_held(Seat seat, Stamp held) = 0;
    virtual void hear_tally(Tally tally) = 0;
    virtual void set_siting(const Siting& siting) = 0;
    // How long the transport may now hold marks back on purpose, to save airtime. No source is late sooner.
    virtual void set_marks_delay(Duration delay) = 0;
    // Draws the consequences of what was heard. A source raises its clock to `mesh_time` at least.
    virtual void settle(Instant now, Stamp mesh_time) = 0;

    // Admission is the transport's: it calls stamp_one() when the air has room and can_stamp() is true.
    [[nodiscard]] virtual bool can_stamp() const = 0;
    virtual void stamp_one(Instant now) = 0;
    // Parcels that did not come over the air: this source's once saved, and all that are pooled after a
    // restart, a leap to a later view or a failed ballot. The transport may have some of them already.
    [[nodiscard]] virtual std::vector<Parcel> take_released() = 0;

    // A checkpoint is the frontier, with the views and log position there. A node too far behind for live
    // traffic adopts a neighbour's, and refills the gap that this leaves in its log. Others are ignored.
    [[nodiscard]] virtual Bytes checkpoint() const = 0;
    virtual void adopt(Instant now, ByteView checkpoint) = 0;
};

}  // namespace emberline
