#pragma once

#include <set>

#include "core/base/random.h"
#include "core/service/census/census_codec.h"

namespace emberline {

// One node's part in one census: a convergecast that rides on hellos.
//
// The call spreads as every node repeats it once, which gives each a level: its hops from the caller. A node
// with no state to report has answered by that, if a forwarder takes its id on. Then the levels speak in turn
// from the outside in, as in TAG (Madden et al., 2002). Each node hands what it has to one nearer neighbour,
// by stop-and-wait. What it has acknowledged is its to carry: it may slow down, but never gives that up.
// Lost acknowledgements leave copies, which would multiply over many hops. So a node forgets an answer that a
// nearer one has, unless a detour may have brought it back.
// A caller may drive off meanwhile, so it calls again, and that goes a few hops.
class CensusRound {
public:
    struct Setting {
        CensusCall call;
        Instant called;
        NodeId self{};
        Answers own;  // empty if another unit has its id
        bool forwarder = false;
        bool moves = false;
        bool wants_result = false;
        std::size_t nodes = 0;  // in the mesh, roughly
        int width_hops = 0;
        std::size_t neighbours = 0;  // of this node
        std::vector<NodeId> necks;   // those of them that may hear the call from nobody else
        std::uint32_t generation = 0;
    };

    CensusRound(Instant now, const Setting& setting, Seed seed);

    void hear(Instant now, NodeId sender, const CensusPiggyback& rider);
    // Nothing if it has nothing to say yet.
    [[nodiscard]] std::optional<CensusPiggyback> say(Instant now);
    [[nodiscard]] std::optional<Instant> due() const;

    // Null once it is on its way.
    [[nodiscard]] UnitReport* own_report();

    // Its own slot may be jammed at the parent, so the next try should go in another.
    [[nodiscard]] bool should_stray() const;

    // The caller has all that it will get.
    void stop_calling() { call_due_.reset(); }

    // The same at every node.
    [[nodiscard]] Instant callers_turn() const { return turn_of(0); }
    // By then the nearest level has had its turn.
    [[nodiscard]] Instant planned_end() const;
    // A neighbour has taken its own answer on.
    [[nodiscard]] bool has_answered() const;
    // By this node, or by one whose answer has come through it.
    [[nodiscard]] bool is_result_wanted() const { return result_wanted_; }

private:
    struct Peer {
        CensusPlace place;
        bool forwarder = false;
        int failures = 0;
    };

    [[nodiscard]] bool is_caller() const { return call_.caller == self_; }
    void follow(Instant now, NodeId sender, const CensusPiggyback& rider);
    void hear_acknowledgement(Instant now, NodeId sender);
    void forget_passed();
    void take(NodeId sender, const CensusPiggyback& rider);
    void overhear(Instant now, NodeId sender, const CensusPiggyback& rider);
    void repeat_call(Instant now, CensusPiggyback& rider);
    void send_batch(Instant now, CensusPiggyback& rider);
    [[nodiscard]] NodeId choose_parent() const;
    [[nodiscard]] Instant turn_of(int level) const;
    void plan_batch(Instant now, bool is_pressed);
    [[nodiscard]] bool has_given_up() const;

    CensusCall call_;
    NodeId self_;
    bool forwarder_;
    bool moves_;
    bool result_wanted_;
    std::vector<NodeId> necks_;
    int detour_turn_;
    Random random_;
    int depth_;
    Duration window_;  // over which neighbours spread what they all have to say
    Instant inward_;   // when the outermost level speaks
    CensusPlace place_;
    std::map<NodeId, Peer> peers_;

    Answers spare_;            // overheard; whoever names one first must carry it
    Answers waiting_;          // this node must carry these
    Answers batch_;            // not yet acknowledged
    std::set<NodeId> passed_;  // from this place, after so many detours
    int detours_ = 0;
    std::uint8_t serial_;
    bool has_called_ = false;
    int calls_ = 0;
    int tries_ = 0;
    std::set<NodeId> detoured_;  // whose answers it has handed to a neighbour that is no nearer
    int circles_ = 0;            // batches in a row that such an answer had come back for
    std::map<NodeId, std::uint8_t> acknowledgements_;

    Instant rests_until_ = Instant::min();
    std::optional<Instant> call_due_;
    std::optional<Instant> batch_due_;
    std::optional<Instant> acknowledgement_due_;
};

}  // namespace emberline
