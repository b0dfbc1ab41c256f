#include "core/replica/order/engine.h"

#include "core/replica/order/histories.h"

namespace emberline::ordering {

namespace {

// A boot has forgotten a split. By then the other side has resumed, and has told of it again.
constexpr Duration split_retold_after = std::chrono::minutes{5};

bool follows_power_cut(const View& before, const View& view) {
    std::size_t restarted = 0;
    for (const Member& voter : view.voters) {
        const std::optional<VoterIndex> voter_index = before.voter_index_of(voter.node);
        restarted += voter_index && before.voters[*voter_index].boot != voter.boot ? 1 : 0;
    }
    return before.number > 0 && restarted >= view.majority();
}

// A quorum that rests on disks waits for every voter, so those that it went on without are off. A blank one
// may have given up the past, and then confirms nothing either.
VoterSet left_out_of(const ViewChangeState& ended, const View& view) {
    const View& before = ended.view();
    if (view.number != before.number + 1 || (before.number > 0 && !follows_power_cut(before, view))) {
        return 0;
    }
    VoterSet left_out = 0;
    for (VoterIndex voter_index = 0; voter_index < view.voter_index_count(); ++voter_index) {
        const std::optional<VoterIndex> old = before.voter_index_of(view.voters[voter_index].node);
        const auto promise = old ? ended.promises().find(*old) : ended.promises().end();
        if (promise != ended.promises().end() ? promise->second.memory == Memory::blank
                                              : old && before.voters[*old] == view.voters[voter_index]) {
            left_out |= bit(voter_index);
        }
    }
    return left_out;
}

// They may have forgotten it, and would decide before a checkpoint has come to them hop by hop.
bool has_passed_voters(const ViewChangeState& ballots, const Timeline& timeline) {
    const auto holds_less = [&](const auto& promise) {
        return promise.second.held.messages < timeline.watermarks().commit_point.messages;
    };
    return ballots.view().number > 0 && ballots.latest_round().rests_on_disks() &&
           (ballots.view().number != timeline.view().number ||
            std::ranges::all_of(ballots.promises(), holds_less));
}

}  // namespace

Engine::Engine(const OrderContext& context, const Recovered& recovered, Instant now)
    : records_(context.writes),
      saved_(read_records(recovered.records, context.config)),
      timeline_(saved_, records_, context.log, context.config.caps, context.on_history),
      view_change_(context.gossip_store, saved_.committed_state.view, context.read_go_on,
                   [this](const Decision& decision) { return refuses(decision); }),
      width_(context.config, context.gossip_store, records_, saved_.width, now),
      common_{{context.config.id, context.boot},
              records_,
              context.log,
              timeline_,
              view_change_,
              voter_watch_,
              siting_,
              width_,
              context.config.credentials,
              context.config.caps},
      silence_(common_),
      seats_(common_, now),
      volunteer_(common_, context.config.role, context.seed),
      mover_(common_, context.config, Random{context.seed}.split()),
      go_on_(common_, lag_watch_, silence_, saved_),
      announcer_(common_, go_on_, context.config.role),
      diagnosis_(common_, seats_, now),
      salvage_(context.config.id, context.writes, recovered.records, context.gossip_store, context.log, now),
      split_watch_(context.config.id, context.gossip_store, saved_.dead_end.value_or(std::vector<NodeId>{})),
      booted_(now),
      deadline_(now),
      was_damaged_(recovered.damaged) {
    for (const auto& [console, key] : context.config.credentials.consoles) {
        view_change_.list_console(console);
    }
    if (context.queue != nullptr) {
        console_ = std::make_unique<ConsoleRole>(common_, *context.queue, saved_, now);
    }
    if (saved_.decision) {
        // The voters that hold the messages before its cut may not know of it.
        view_change_.post(*saved_.decision);
    }
    record_boot();
    start_view(now, 0);
    if (saved_.proposal && saved_.proposal->decision.parent == timeline_.view().name) {
        view_change_.post(*saved_.proposal);
    }
    release_pool();
    saved_.messages = {};
}

void Engine::record_boot() {
    std::vector<BootId>& boots = saved_.boots;
    if (boots.size() == boots_kept) {
        const Member oldest{common_.self.node, boots.front()};
        boots.erase(boots.begin() + std::ranges::count(timeline_.view().voters, oldest));
    }
    boots.push_back(common_.self.boot);
    records_.save_boots(boots);
}

Memory Engine::memory_of(BootId named) const {
    if (common_.log.has_given_up_past()) {
        return Memory::blank;
    }
    if (named == common_.self.boot) {
        return Memory::named;
    }
    return std::ranges::count(saved_.boots, named) > 0 ? Memory::restarted : Memory::blank;
}

void Engine::start_view(Instant now, Stamp void_after) {
    const View& view = timeline_.view();
    if (is_left_behind(view_change_.view().number, view.number)) {
        split_watch_.on_followed();
    }
    std::erase_if(released_, [&](const Message& message) {
        return message.stamp > void_after && !view.keeps_source(view_change_.view(), message.source_index);
    });
    if (!std::ranges::equal(view.voters, view_change_.view().voters, {}, &Member::node, &Member::node)) {
        siting_ = {};
    }
    if (follows_power_cut(view_change_.view(), view)) {
        lag_watch_.allow_for_cold_radio(now);
    }
    voter_watch_.start_view(view_change_.view(), view, left_out_of(view_change_, view));
    seats_.start_view(now, mesh_time_, view);
    mover_.start_view(now, view);
    volunteer_.start_view(now, view);
    view_change_.start_view(view);
    silence_.start_view();
    go_on_.start_view();
    announcer_.start_view();

    lag_watch_.restart(now);
    voter_.reset();
    seat_voter();
    if (console_) {
        console_->start_view(now);
    }
}

// In the middle of a view this seats a voter anew whose log has given up its past. That one stays bound by
// what it has said.
void Engine::seat_voter() {
    const View& view = timeline_.view();
    if (const std::optional<VoterIndex> voter_index = view.voter_index_of(common_.self.node)) {
        const Vote& vote = voter_ ? voter_->vote() : saved_.vote;
        voter_ = std::make_unique<Voter>(common_, lag_watch_, silence_, *voter_index,
                                         memory_of(view.voters[*voter_index].boot),
                                         vote.view == view.number ? vote : Vote{.view = view.number});
    }
}

// A cut may need messages that only a few voters hold, and their transports may have let go of them.
void Engine::release_pool() {
    timeline_.pool().for_each([&](const Message& message) { released_.push_back(message); });
}

// The voters that it gave up may still run. A newcomer's log cannot show that, so it waits for a checkpoint,
// which tells of a dead end.
bool Engine::refuses(const Decision& decision) const {
    const bool is_newcomer = is_provisional() && !view_change_.go_on() && !view_change_.proposal();
    return decision.goes_on && timeline_.has_reached_view() &&
           (is_newcomer || timeline_.has_ordered_past(decision));
}

void Engine::follow_decisions(Instant now) {
    for (;;) {
        timeline_.advance();
        view_change_.review_decision();
        if (timeline_.is_plan_stable() && !view_change_.decision()) {
            view_change_.post(timeline_.planned_end());
        }
        const std::optional<Decision>& decision = view_change_.decision();
        if (!decision || !timeline_.decide(*decision)) {
            return;
        }
        const bool leaps = decision->goes_on;
        start_view(now, timeline_.membership().start);
        if (leaps) {
            release_pool();
        }
    }
}

// As watermarks, they make every node that lacks those messages ask for them.
void Engine::hear_testimonies() {
    for (const auto& [source_index, testimony] : view_change_.testimonies()) {
        timeline_.hear_watermark(source_index, testimony.last);
    }
}

void Engine::run_voters(Timers& timers) {
    Voter* const voter = acting_voter();
    if (voter != nullptr) {
        was_whole_ = common_.log.is_whole();
        silence_.update(timers.now());
        const int rounds_failed = voter->rounds_failed();
        voter->step(timers, mesh_time_);
        if (voter->rounds_failed() != rounds_failed) {
            release_pool();
        }
    }
    if (voter_ && voter_.get() != voter) {
        voter_->stand_by();
        go_on_.object_if_due(timers, voter_->memory());
    }
}

void Engine::run_roles(Instant now) {
    Timers timers{now};
    width_.step(timers);
    view_change_.set_stretch(width_.stretch());
    salvage_.step(timers);
    split_watch_.step(timers);
    watch_for_dead_end(timers);
    common_.is_salvage_full = salvage_.is_full();
    hear_testimonies();
    if (voter_ && voter_->memory() != Memory::blank && common_.log.has_given_up_past()) {
        seat_voter();
    }
    go_on_.follow_order(now, voter_.get());
    announcer_.step(timers);
    if (console_) {
        was_failing_ = records_.is_failing();
        console_->step(timers, mesh_time_, released_);
    }
    run_voters(timers);
    volunteer_.step(timers, console_ && console_->has_signed_off());
    mover_.step(timers);
    deadline_ = timers.next();
}

void Engine::run(Instant now) {
    do {
        follow_decisions(now);
        salvage_.follow_tip(now);
        voter_watch_.update(now, timeline_);
        if (split_watch_.follow_order(now, mesh_time_, timeline_.watermarks().commit_point.through,
                                      timeline_.membership().voter_indexes)) {
            wake();
        }
        // Most news is a watermark at a plain relay, and concerns none of these.
        if (view_change_.take_news() || voter_ || acting_voter() != nullptr || console_ || now >= deadline_) {
            run_roles(now);
        }
    } while (timeline_.has_news() || view_change_.has_news());
    seats_.update(now, mesh_time_);
    diagnosis_.update(now);
}

// The number of a view that skipped does not show which one it follows, but its name does. A voter must learn
// that first, or it would leap over the messages that it vouched for.
void Engine::recognise_decision(const View& theirs) {
    if (const std::optional<Proposal>& proposal = view_change_.proposal();
        proposal && proposal->decision.goes_on) {
        if (const auto next = next_view(view_change_.view(), proposal->decision);
            next && next->name == theirs.name) {
            view_change_.post(proposal->decision);
        }
    }
}

void Engine::watch_for_split(const View& theirs) {
    if (theirs.number > timeline_.view().number &&
        !are_two_foundings(theirs.founding, timeline_.view().founding) &&
        history_of(theirs) != history_of(timeline_.committed_state().view)) {
        split_watch_.on_refused(mesh_time_);
    }
}

bool Engine::is_stranded() const {
    return split_watch_.split_since() && timeline_.view().sources.empty();
}

// The voters that an order gave up work on, and nobody has used the history that it began.
void Engine::watch_for_dead_end(Timers& timers) {
    const bool is_dead_end =
        (is_stranded() || (saved_.dead_end && !timers.reached(booted_ + split_retold_after))) &&
        is_unused(timeline_.view(), common_.log.tip()) && !split_watch_.have_rivals_left();
    if (const auto rivals = is_dead_end ? std::optional{split_watch_.rivals()} : std::nullopt;
        std::exchange(saved_.dead_end, rivals) != rivals) {
        records_.save_dead_end(rivals);
    }
    timeline_.set_dead_end(is_dead_end);
}

void Engine::describe_split(OrderStatus& status) const {
    if (split_watch_.split_since()) {
        status.alarms.push_back(Alarm::split);
    } else if (split_watch_.is_in_conflict() &&
               std::ranges::count(status.alarms, Alarm::views_conflict) == 0) {
        status.alarms.push_back(Alarm::views_conflict);
    }
    if (is_stranded() && status.pause == Pause::none) {
        status.pause = Pause::stranded;
        status.paused_since = split_watch_.split_since();
    }
}

void Engine::adopt(Instant now, const Checkpoint& checkpoint) {
    recognise_decision(checkpoint.committed_state.view);
    follow_decisions(now);
    std::vector<SkippedMessage> skipped = timeline_.adopt(checkpoint);
    if (console_) {
        salvage_.keep(std::move(skipped), checkpoint.position.index);
    }
    watch_for_split(checkpoint.committed_state.view);
    const bool warns = has_passed_voters(view_change_, timeline_);
    if (view_change_.view().number != timeline_.view().number) {
        start_view(now, 0);
        release_pool();
    }
    if (warns) {
        view_change_.post_progress(timeline_.watermarks().commit_point.messages);
    }
    if (checkpoint.decision && checkpoint.committed_state.view.number == timeline_.view().number) {
        view_change_.post(*checkpoint.decision);
    }
    run(now);
}

}  // namespace emberline::ordering
