#pragma once

#include "core/service/census/census_round.h"
#include "core/transport/mac/presence.h"
#include "core/transport/plan/planning_host.h"
#include "core/transport/transport.h"

namespace emberline {

// A node's part in planning. While the mesh has no plan, or an outdated one, the view's first console gathers
// every node's links by the census's convergecast, has its host plan, and posts the plan as notices. Each
// node takes its own slots from those. Whatever is lost on the way, a node only keeps the slots that it had.
class Surveyor {
public:
    // The references outlive it.
    Surveyor(const TransportContext& context, const Neighbours& neighbours, Presence& presence, Seed seed);

    void tend(Instant now, Stamp mesh_time, const Load& load);

    [[nodiscard]] Bytes rider(Instant now);
    void hear_rider(Instant now, Stamp mesh_time, NodeId sender, ByteView bytes);
    [[nodiscard]] bool wants_own_slot(Instant now) const;

    // The page that has this node's slots.
    [[nodiscard]] const std::optional<FieldPlan>& page() const { return page_; }

private:
    void follow_notices();
    void watch_for_change(Instant now);
    [[nodiscard]] bool should_call(Instant now, const Load& load) const;
    void join(Instant now, Stamp mesh_time, const CensusCall& call);
    [[nodiscard]] SurveyedNode own_links() const;
    void gather(Instant now, const Answers& answers);
    [[nodiscard]] std::set<NodeId> silent() const;  // named by an answer, with none of their own
    [[nodiscard]] Duration patience() const;
    void finish_survey(Instant now);

    const OrderFeed& order_;
    NoticeFeed& notices_;
    PlanningHost* host_;
    const Neighbours& neighbours_;
    Presence& presence_;
    bool console_;
    Random random_;

    CensusCall call_;  // the latest
    std::optional<CensusRound> round_;
    Instant next_call_;
    std::optional<std::map<NodeId, SurveyedNode>> gathered_;  // while its own call is being answered
    Instant last_answer_;
    bool is_planning_ = false;

    std::uint64_t notices_digest_ = 0;
    std::uint64_t pages_digest_ = 0;
    std::optional<FieldPlan> page_;
    std::uint64_t plan_version_ = 0;  // the latest, or 0
    bool is_outdated_ = false;
    std::optional<std::vector<NodeId>> planned_among_;  // its sure neighbours when that plan came
};

}  // namespace emberline
