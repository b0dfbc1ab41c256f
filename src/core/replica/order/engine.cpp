#include "core/replica/order/engine.h"

namespace emberline::ordering {

namespace {

// Time for the logs to level, for a census, and for the new history to reach the voters.
constexpr Duration stand_by_time = std::chrono::seconds{60};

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
      timeline_(saved_, records_, context.log, context.config.caps),
      view_change_(context.gossip_store, saved_.committed_state.view, context.read_go_on),
      width_(context.config, context.gossip_store, records_, saved_.width_steps, now),
      common_{{context.config.id, context.boot},
              records_,
              context.log,
              timeline_,
              view_change_,
              voter_watch_,
              seats_,
              siting_,
              width_,
              context.config.credentials,
              context.config.caps},
      seats_(common_, now),
      volunteer_(common_, context.config.role, context.seed),
      mover_(common_, context.config, Random{context.seed}.split()),
      announcer_(common_, context.config.role),
      diagnosis_(common_, now),
      salvage_(context.config.id, context.writes, recovered.records, context.gossip_store, context.log, now),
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
    std::erase_if(released_, [&](const Message& message) {
        return message.stamp > void_after && !view.keeps_source(view_change_.view(), message.source_index);
    });
    if (!std::ranges::equal(view.voters, view_change_.view().voters, {}, &Member::node, &Member::node)) {
        siting_ = {.is_off_air = siting_.is_off_air};  // which does not depend on the voters
    }
    if (follows_power_cut(view_change_.view(), view)) {
        lag_watch_.allow_for_cold_radio(now);
    }
    voter_watch_.start_view(view_change_.view(), view, left_out_of(view_change_, view));
    seats_.start_view(now, mesh_time_, view);
    mover_.start_view(now, view);
    volunteer_.start_view(now, view);
    view_change_.start_view(view);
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
    if (const std::optional<VoterIndex> voter_index = view.voter_index_of(common_.self.node);
        voter_index && !is_halted_) {
        const Vote& vote = voter_ ? voter_->vote() : saved_.vote;
        voter_ = std::make_unique<Voter>(common_, lag_watch_, *voter_index,
                                         memory_of(view.voters[*voter_index].boot),
                                         vote.view == view.number ? vote : Vote{.view = view.number});
    }
}

// A cut may need messages that only a few voters hold, and their transports may have let go of them.
void Engine::release_pool() {
    timeline_.pool().for_each([&](const Message& message) { released_.push_back(message); });
}

void Engine::follow_decisions(Instant now) {
    for (;;) {
        timeline_.advance();
        if (timeline_.is_plan_stable() && !view_change_.decision()) {
            view_change_.post(timeline_.planned_end());
        }
        const std::optional<Decision>& decision = view_change_.decision();
        if (!decision || !timeline_.decide(*decision)) {
            return;
        }
        start_view(now, timeline_.membership().start);
    }
}

// As watermarks, they make every node that lacks those messages ask for them.
void Engine::hear_testimonies() {
    for (const auto& [source_index, testimony] : view_change_.testimonies()) {
        timeline_.hear_watermark(source_index, testimony.last);
    }
}

// Any node may be the one that begins it, so all ask for what the voters hold.
void Engine::prepare_history(Instant now) {
    if (std::exchange(go_on_serial_, view_change_.go_on_serial()) != view_change_.go_on_serial()) {
        common_.stands_by_until = view_change_.prepares_history() ? now + stand_by_time : Instant::min();
        if (view_change_.prepares_history() && (voter_ || console_)) {
            release_pool();
        }
    }
    for (const auto& [voter_index, promise] : view_change_.promises()) {
        if (view_change_.prepares_history()) {
            timeline_.hear_tally(promise.held);
        }
    }
}

void Engine::run_voter(Timers& timers) {
    if (voter_) {
        was_whole_ = common_.log.is_whole();
        const int rounds_failed = voter_->rounds_failed();
        voter_->step(timers, mesh_time_);
        if (voter_->rounds_failed() != rounds_failed) {
            release_pool();
        }
    }
}

void Engine::run_roles(Instant now) {
    Timers timers{now};
    width_.step(timers);
    view_change_.set_stretch(width_.stretch());
    salvage_.step(timers);
    common_.is_salvage_full = salvage_.is_full();
    if (is_halted_) {
        deadline_ = timers.next();
        return;
    }
    hear_testimonies();
    prepare_history(now);
    if (voter_ && voter_->memory() != Memory::blank && common_.log.has_given_up_past()) {
        seat_voter();
    }
    announcer_.step(timers);
    if (console_) {
        was_failing_ = records_.is_failing();
        console_->step(timers, mesh_time_, released_);
    }
    run_voter(timers);
    volunteer_.step(timers, console_ && console_->has_signed_off());
    mover_.step(timers);
    deadline_ = timers.next();
}

void Engine::run(Instant now) {
    do {
        follow_decisions(now);
        salvage_.follow_tip(now);
        voter_watch_.update(now, timeline_);
        seats_.update(now, mesh_time_);
        // Most news is a watermark at a plain relay, and concerns none of these.
        if (view_change_.take_news() || voter_ || console_ || now >= deadline_) {
            run_roles(now);
        }
    } while (timeline_.has_news() || view_change_.has_news());
    diagnosis_.update(now);
}

void Engine::halt(Instant now) {
    is_halted_ = true;
    voter_.reset();
    announcer_.start_view();
    if (console_) {
        std::exchange(console_, nullptr)->leave(now);
    }
    wake();
}

void Engine::forget(Instant now) {
    halt(now);
    timeline_.discard_pool();
    salvage_.forget();
    records_.erase_views();
}

void Engine::adopt(Instant now, const Checkpoint& checkpoint) {
    follow_decisions(now);
    std::vector<SkippedMessage> skipped = timeline_.adopt(checkpoint);
    if (console_) {
        salvage_.keep(std::move(skipped), checkpoint.position.index);
    }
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
