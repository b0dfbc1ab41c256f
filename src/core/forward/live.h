#pragma once

#include <deque>

#include "core/air/link_layer.h"
#include "core/courier/courier.h"
#include "core/forward/admission.h"
#include "core/forward/beliefs.h"
#include "core/forward/calls.h"
#include "core/forward/gauge.h"
#include "core/forward/pricing.h"
#include "core/forward/shortfall.h"

namespace emberline {

// Live traffic: recoded pieces, with reports and marks riding on them. It decides whether a slot is worth
// using, and on what.
class Live {
public:
    Live(const TransportContext& context, Neighbours& neighbours, Seed seed);

    // Follows ordering: its view, its frontier, and the parcels that it releases.
    void follow_order(Instant now, Slot slot);
    void admit(Instant now, Slot slot);
    // A frame in a forwarder's slot was lost.
    void note_noise(Instant now);
    // Any frame, of any kind, from a neighbour.
    void note_frame(const Neighbours::Heard& heard);
    void note_own_frame() { pricing_.budget().pay(1, neighbours_.count()); }
    // Reads what write_news() wrote, in our own view. False if it is malformed.
    [[nodiscard]] bool hear(Instant now, Incoming& frame);

    struct Intent {
        std::optional<BatchRange> batches;
        bool urgent = false;
    };
    [[nodiscard]] std::optional<Intent> intent(Instant now, Slot slot, bool forwarder);
    // What a node that is not heard sends in another's slot: a hello, a symbol, or else just its report.
    struct Call {
        bool is_hello = false;
        std::optional<BatchRange> batches;
    };
    [[nodiscard]] std::optional<Slot> next_call() const { return calls_.next_slot(); }
    [[nodiscard]] std::optional<Call> take_call(Instant now, Slot slot);
    // Adds a report, marks, and a symbol of `batches`, if any, until `out` has `bytes_max` at most.
    Purpose write_news(Instant now, const Origin& origin, std::optional<BatchRange> batches,
                       std::size_t bytes_max, BitWriter& out);

    [[nodiscard]] Load load(Instant now) const { return gauge_.load(now); }
    [[nodiscard]] bool has_room(Instant now) const { return gauge_.has_room(now); }
    [[nodiscard]] bool is_light() const { return courier_.patience().has_value(); }
    [[nodiscard]] std::optional<Instant> next_plea() const { return shortfall_.next_plea(); }
    [[nodiscard]] std::optional<Instant> next_stray_plea() const { return shortfall_.next_stray_plea(); }
    // Whether it has moved towards its oldest open batch since the last call.
    [[nodiscard]] bool take_progress() { return std::exchange(progressed_, false); }
    [[nodiscard]] Courier& courier() { return courier_; }

    void warm_cache() const {
        stock_.warm_cache();
        beliefs_.warm_cache();
        shortfall_.warm_cache();
    }

private:
    // A node that its neighbours have been ahead of for this long may not be heard by them.
    static constexpr Duration unserved_time = std::chrono::milliseconds{1500};

    void follow_view();
    [[nodiscard]] bool is_deaf_console(Instant now) const;
    void tend(Instant now, Slot slot);
    [[nodiscard]] Lane own_lane() const;
    void hear_standing(Instant now, const Incoming& frame, const Report& report, const MarkList& marks);
    [[nodiscard]] std::optional<Call> unheard(Instant now, Slot slot);
    void plan_call(Slot slot, const Call& call);
    [[nodiscard]] std::optional<BatchRange> lost_batch(Instant now);
    [[nodiscard]] std::optional<BatchRange> own_batches(Instant now);
    [[nodiscard]] std::optional<BatchRange> widened(Instant now, std::optional<BatchRange> needed) const;
    void flood(Instant now, const Parcel& parcel);
    void count_pieces(Instant now, int pieces, bool own);
    void note_backlog(Instant now, Slot slot);
    [[nodiscard]] Report report(Instant now, Slot slot);
    [[nodiscard]] Stamp count_base(Instant now) const;

    OrderFeed& order_;
    Neighbours& neighbours_;
    bool console_;
    Random random_;
    Stock stock_;
    Beliefs beliefs_;
    Shortfall shortfall_;
    MarkSharing marks_;
    Gauge gauge_;
    Pricing pricing_;
    Admission admission_;
    Courier courier_;
    Calls calls_;

    ViewNumber view_;
    Instant originating_until_;
    Instant heard_;
    std::deque<Batch> unsent_;  // of each piece that starts from here and has not had a slot
    Batch next_survey_ = 0;
    bool forwarder_ = false;
    bool in_rounds_ = false;
    bool progressed_ = false;
};

}  // namespace emberline
