#include "core/transport/plan/surveyor.h"

#include "core/base/deadline.h"

namespace emberline {

using namespace std::chrono_literals;

namespace {

constexpr Duration listening_time = 22s;
// A survey that has brought no plan by then has lost its caller.
constexpr Duration survey_time_max = 300s;
constexpr Duration answer_patience = 4s;
constexpr Duration lacking_patience = 30s;
// Half the links of a node that has not answered are unknown, and a plan may jam it. So with more than one
// such in this many there is no plan, and even those few get no slots from it.
constexpr std::size_t answers_per_silent_min = 100;
constexpr std::size_t usual_nodes = 200;  // sets how many levels wait for each other
constexpr int faint_link_hops = 2;
constexpr float sure_signal_db = 12;
constexpr std::ptrdiff_t changes_min = 4;
constexpr std::size_t planned_nodes_min = 30;

// Signals are alike both ways, so each link is told by one end, and each node tells about half of its own.
bool tells(NodeId one, NodeId other) {
    return (one < other) == ((static_cast<unsigned>(one) + static_cast<unsigned>(other)) % 2 == 0);
}

}  // namespace

Surveyor::Surveyor(const TransportContext& context, const Neighbours& neighbours, Presence& presence,
                   Seed seed)
    : order_(context.order),
      notices_(context.notices),
      host_(context.planning),
      neighbours_(neighbours),
      presence_(presence),
      console_(context.config.role == Role::console),
      random_(seed),
      next_call_(context.now + listening_time) {}

void Surveyor::tend(Instant now, Stamp mesh_time, const Load& load) {
    follow_notices();
    watch_for_change(now);
    if (should_call(now, load)) {
        join(now, mesh_time, {.at = mesh_time, .caller = neighbours_.self()});
    }
    if (round_ && now >= next_call_) {
        round_.reset();
    }
    if (round_ && is_due(now, round_->due()) && round_->should_stray()) {
        presence_.hurry_hello(now);
    }
    if (gathered_ && (!round_ || now >= std::max(round_->planned_end(), last_answer_ + patience()))) {
        finish_survey(now);
    }
    if (const std::optional<FieldPlan> plan = is_planning_ ? host_->take_plan(now) : std::nullopt) {
        is_planning_ = false;
        for (const Notice& page : plan_notices(*plan, call_.at, call_.caller)) {
            notices_.hear_notice(now, page);
        }
    }
    presence_.follow_plan(page_ ? page_->slots.at(neighbours_.self()) : 0);
}

void Surveyor::follow_notices() {
    const GossipStore& store = notices_.gossip_store();
    if (std::exchange(notices_digest_, store.digest()) == store.digest()) {
        return;
    }
    std::vector<const Notice*> pages;
    std::uint64_t digest = 0;
    for (auto next = store.notices().lower_bound({.topic = Topic::slot_plan});
         next != store.notices().end() && next->first < outdated_plan_key; ++next) {
        pages.push_back(&next->second);
        digest += next->second.version;
        plan_version_ = std::max(plan_version_, next->second.version);
    }
    const auto outdated = store.notices().find(outdated_plan_key);
    is_outdated_ = outdated != store.notices().end() && outdated->second.version >= plan_version_;
    if (std::exchange(pages_digest_, digest) == digest) {
        return;
    }
    planned_among_.reset();
    if (plan_version_ >> node_bits >= static_cast<std::uint64_t>(call_.at)) {
        round_.reset();
        gathered_.reset();
    }
    std::ranges::stable_sort(pages, {}, &Notice::version);
    for (const Notice* const notice : pages) {
        if (auto page = read_plan_page(*notice); page && page->slots.contains(neighbours_.self())) {
            page_ = std::move(page);
        }
    }
}

// After a fire, a drop or a cut.
void Surveyor::watch_for_change(Instant now) {
    if (!page_ || is_outdated_ || console_ || neighbours_.is_follower()) {
        return;
    }
    const auto is_sure = [](const Neighbour& one) {
        return one.hello && !one.is_mobile() && one.signal_db >= sure_signal_db;
    };
    if (!planned_among_) {
        planned_among_.emplace();
        for (const Neighbour& one : neighbours_.table()) {
            planned_among_->insert(planned_among_->end(), is_sure(one) ? 1 : 0, one.id);
        }
    }
    const auto gone =
        std::ranges::count_if(*planned_among_, [&](NodeId id) { return neighbours_.find(id) == nullptr; });
    const auto come = std::ranges::count_if(neighbours_.table(), [&](const Neighbour& one) {
        return is_sure(one) && std::ranges::count(*planned_among_, one.id) == 0;
    });
    if (gone + come >= std::max(changes_min, std::ssize(*planned_among_) / 3)) {
        notices_.hear_notice(now, {.key = outdated_plan_key, .version = plan_version_});
    }
}

bool Surveyor::should_call(Instant now, const Load& load) const {
    if (!console_ || host_ == nullptr || (plan_version_ != 0 && !is_outdated_) || is_planning_ ||
        now < next_call_ || !load.sparse) {
        return false;
    }
    const auto& sources = order_.membership().source_indexes;
    const auto first = std::ranges::find_if(sources, [](NodeId node) { return node != no_node; });
    return first != sources.end() && *first == neighbours_.self();
}

void Surveyor::join(Instant now, Stamp mesh_time, const CensusCall& call) {
    call_ = call;
    next_call_ = now + survey_time_max;
    // Nothing counts on a follower, and a crowd's lists are too partial to plan by.
    const bool is_left_out = neighbours_.is_follower() || neighbours_.is_crowded();
    const Answers own = is_left_out
                            ? Answers{}
                            : Answers{{neighbours_.self(), UnitReport{.links = encode_links(own_links())}}};
    round_.emplace(now,
                   CensusRound::Setting{.call = call,
                                        .called = now - (mesh_time - call.at) * stamp_tick,
                                        .self = neighbours_.self(),
                                        .own = own,
                                        .forwarder = presence_.schedule().forwarder,
                                        .moves = console_,
                                        .nodes = usual_nodes,
                                        .neighbours = neighbours_.count(),
                                        .is_bulky = true},
                   random_.split());
    gathered_.reset();
    if (call.caller == neighbours_.self()) {
        gathered_.emplace();
        gather(now, own);
    }
}

SurveyedNode Surveyor::own_links() const {
    const NodeId self = neighbours_.self();
    SurveyedNode node{.id = self,
                      .is_console = console_,
                      .is_forwarder = presence_.schedule().forwarder,
                      .barred = presence_.claims().barred() | presence_.reserved_slots().all,
                      .fixed = presence_.claims().own() | presence_.reserved_slots().own};
    for (const Neighbour& one : neighbours_.table()) {
        if (one.is_listed() && !one.is_follower() && (tells(self, one.id) || !one.lists(self))) {
            node.links.push_back({one.id, one.signal_db});
        }
    }
    return node;
}

void Surveyor::gather(Instant now, const Answers& answers) {
    for (const auto& [id, report] : answers) {
        if (auto node = report ? decode_links(id, report->links) : std::nullopt;
            node && gathered_->emplace(id, std::move(*node)).second) {
            last_answer_ = now;
        }
    }
}

std::set<NodeId> Surveyor::silent() const {
    std::set<NodeId> named;
    for (const auto& [id, node] : *gathered_) {
        for (const SurveyedLink& link : node.links) {
            if (!gathered_->contains(link.from)) {
                named.insert(link.from);
            }
        }
    }
    return named;
}

Duration Surveyor::patience() const {
    return silent().empty() ? answer_patience : lacking_patience;
}

void Surveyor::finish_survey(Instant now) {
    const bool is_whole = silent().size() * answers_per_silent_min <= gathered_->size();
    std::vector<SurveyedNode> survey;
    for (auto& [id, node] : *gathered_) {
        survey.push_back(std::move(node));
    }
    gathered_.reset();
    if (round_) {
        round_->stop_calling();
    }
    if (is_whole && survey.size() >= planned_nodes_min) {
        is_planning_ = true;
        host_->start(now, std::move(survey));
    }
}

Bytes Surveyor::rider(Instant now) {
    const std::optional<CensusPiggyback> rider = round_ ? round_->say(now) : std::nullopt;
    return rider ? encode_rider(*rider) : Bytes{};
}

void Surveyor::hear_rider(Instant now, Stamp mesh_time, NodeId sender, ByteView bytes) {
    std::optional<CensusPiggyback> rider = bytes.empty() ? std::nullopt : decode_rider(bytes);
    if (!rider || rider->call < call_ || (mesh_time - rider->call.at) * stamp_tick > survey_time_max) {
        return;
    }
    // A faint link counts as several hops, so that answers go by sound ones.
    if (const Neighbour* const known = neighbours_.find(sender);
        known != nullptr && known->signal_db < sure_signal_db) {
        rider->place.level = std::min(rider->place.level + faint_link_hops, census_level_max);
    }
    if (rider->call > call_ && rider->call.caller != neighbours_.self()) {
        join(now, mesh_time, rider->call);
    }
    if (round_ && rider->call == call_) {
        round_->hear(now, sender, *rider);
    }
    if (gathered_) {
        gather(now, rider->answers);
    }
}

bool Surveyor::wants_own_slot(Instant now) const {
    return round_ && is_due(now, round_->due()) && !round_->should_stray();
}

}  // namespace emberline
