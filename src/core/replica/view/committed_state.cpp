#include "core/replica/view/committed_state.h"

#include "core/replica/view/codec.h"
#include "core/replica/view/pulse.h"

namespace emberline::ordering {

void CommittedState::count(const Message& message) {
    CommitPoint::SourceEnd& end = commit_point.source_indexes[message.source_index];
    ++end.count;
    ++commit_point.tally.messages;
    if (message.kind != MessageKind::control) {
        end.last_command = message.stamp;
        commit_point.clocks.count_command(message.source_index, message.stamp);
    } else if (const std::optional<ClockAnnouncement> announcement = announcement_in(message.body)) {
        commit_point.clocks.announce(message.source_index, *announcement, end.last_command, message.stamp);
    }
}

void CommittedState::enter(View next) {
    for (std::size_t source_index = 0; source_index < view.sources.size(); ++source_index) {
        const Source& source = view.sources[source_index];
        CommitPoint::SourceEnd& end = commit_point.source_indexes[source_index];
        if ((next.source_indexes_changed & bit(source_index)) != 0) {
            commit_point.clocks.drop(static_cast<SourceIndex>(source_index), end.last_command);
        }
        if (end.last_command == 0) {
            continue;
        }
        std::erase_if(past_last, [&](const LastCommand& last) { return last.console == source.member.node; });
        if ((next.source_indexes_changed & bit(source_index)) != 0) {
            past_last.push_back(
                {source.member.node, {source.member.boot, source.admitted, end.last_command}});
            end.last_command = 0;
        }
    }
    view = std::move(next);
    commit_point.source_indexes.resize(view.sources.size());
    for (std::size_t source_index = 0; source_index < view.sources.size(); ++source_index) {
        commit_point.source_indexes[source_index].count = view.sources[source_index].count;
    }
}

std::optional<CommandId> CommittedState::last_command(NodeId console) const {
    if (const std::optional<SourceIndex> source_index = view.source_index_of(console);
        source_index && commit_point.source_indexes[*source_index].last_command != 0) {
        const Source& source = view.sources[*source_index];
        return CommandId{source.member.boot, source.admitted,
                         commit_point.source_indexes[*source_index].last_command};
    }
    const auto past = std::ranges::find(past_last, console, &LastCommand::console);
    return past == past_last.end() ? std::nullopt : std::optional{past->id};
}

// A sound view may start before our commit point, but never before a command of ours. And each console's last
// command there is our last of it, or a later one.
bool CommittedState::may_precede(const CommittedState& later) const {
    const auto is_kept = [&](NodeId console) {
        const std::optional<CommandId> ours = last_command(console);
        const std::optional<CommandId> theirs = later.last_command(console);
        return !ours || (theirs && ours->stamp <= std::min(theirs->stamp, later.view.start.through));
    };
    return std::ranges::all_of(past_last, is_kept, &LastCommand::console) &&
           std::ranges::all_of(view.sources,
                               [&](const Source& source) { return is_kept(source.member.node); });
}

bool CommittedState::is_consistent() const {
    if (commit_point.source_indexes.size() != view.sources.size() ||
        commit_point.tally.through < view.start.through) {
        return false;
    }
    std::uint64_t messages = view.start.messages;
    for (std::size_t source_index = 0; source_index < view.sources.size(); ++source_index) {
        if (commit_point.source_indexes[source_index].count < view.sources[source_index].count) {
            return false;
        }
        messages += commit_point.source_indexes[source_index].count - view.sources[source_index].count;
    }
    return messages == commit_point.tally.messages;
}

Bytes pack(const Checkpoint& checkpoint, bool brief) {
    const CommittedState& state = checkpoint.committed_state;
    BitWriter out;
    out.flag(brief);
    if (brief) {
        out.number(state.view.number);
        out.bits(state.view.name, view_name_bits);
        code_all(out, state.commit_point, checkpoint.decision, checkpoint.position);
    } else {
        code(out, checkpoint);
    }
    out.flag(checkpoint.is_halted);
    state.commit_point.clocks.write(out);
    return std::move(out).take();
}

std::optional<Checkpoint> unpack_checkpoint(ByteView packed, const CommittedState& ours) {
    BitReader in{packed};
    Checkpoint checkpoint;
    if (!in.flag()) {
        code(in, checkpoint);
    } else if (in.number() == ours.view.number && in.bits(view_name_bits) == ours.view.name) {
        // All else in the committed state changes only with the view.
        checkpoint.committed_state = ours;
        checkpoint.committed_state.commit_point = {};
        code_all(in, checkpoint.committed_state.commit_point, checkpoint.decision, checkpoint.position);
    } else {
        return std::nullopt;
    }
    checkpoint.is_halted = in.flag();
    checkpoint.committed_state.commit_point.clocks.read(in);
    return in.ok() && checkpoint.committed_state.is_consistent() ? std::optional{std::move(checkpoint)}
                                                                 : std::nullopt;
}

}  // namespace emberline::ordering
