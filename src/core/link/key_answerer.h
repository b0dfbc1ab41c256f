#pragma once

#include "core/base/random.h"
#include "core/link/key_feed.h"
#include "core/replica/order_feed.h"
#include "core/wire/key_call.h"

namespace emberline {

// Brings a node that missed a change of key back. Its hellos show the old number, and a neighbour answers
// with its wrap. Whatever a stranger could forge or replay is answered at a falling rate.
class KeyAnswerer {
public:
    // Why this node should say hello at once.
    enum class News : std::uint8_t { none, missed_a_key, rejoined };

    KeyAnswerer(Instant now, const NodeConfig& config, BootId boot, KeyFeed& keys);

    [[nodiscard]] News hear_unopened(Instant now, ByteView frame);
    void hear_opened(Instant now, NodeId sender);

    [[nodiscard]] std::optional<Instant> call_due(Instant now) const;
    [[nodiscard]] Bytes call(Instant now, ViewNumber view);
    // An answer that is due must still wait for `quiet_until`.
    [[nodiscard]] std::optional<Instant> answer_due(Instant now) const;
    [[nodiscard]] Instant quiet_until() const { return next_answer_; }
    [[nodiscard]] Bytes answer(Instant now, ViewNumber view, const OrderFeed& order);

private:
    // Lets something happen at once, and then ever more rarely.
    class Pace {
    public:
        [[nodiscard]] Instant next() const { return next_; }
        void spend(Instant now);

    private:
        Instant next_ = Instant::min();
        unsigned times_ = 0;
    };

    struct Asker {
        Instant heard;
        ViewNumber view = 0;
        std::optional<Instant> answer_at;
        Pace pace;
        Pace pace_of_calls;
        std::uint32_t unprompted = 0;
    };

    void hear_older(Instant now, NodeId sender, ViewNumber view);
    void hear_call(Instant now, const KeyCall& call);
    [[nodiscard]] News hear_answer(Instant now, const KeyAnswer& answer);
    [[nodiscard]] bool is_owed(Instant now, const std::pair<const NodeId, Asker>& asker) const;

    const NodeConfig& config_;
    KeyFeed& keys_;
    Random random_;
    std::map<NodeId, Asker> askers_;
    Instant next_answer_ = Instant::min();
    Pace asking_;
    Instant opened_;
    std::optional<Instant> calls_until_;
    Pace calling_;
    Instant next_unprompted_ = Instant::min();
    std::uint32_t unprompted_ = 0;
};

}  // namespace emberline
