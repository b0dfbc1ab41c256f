#include "core/order/ledger.h"

#include "core/order/codec.h"

namespace emberline::ordering {

void Ledger::count(const Parcel& parcel) {
    Frontier::LaneEnd& end = frontier.lanes[parcel.lane];
    ++end.count;
    ++frontier.tally.parcels;
    if (parcel.kind != ParcelKind::control) {
        end.last_command = parcel.stamp;
    }
}

void Ledger::enter(View next) {
    for (std::size_t lane = 0; lane < view.sources.size(); ++lane) {
        const Source& source = view.sources[lane];
        Frontier::LaneEnd& end = frontier.lanes[lane];
        if (end.last_command == 0) {
            continue;
        }
        std::erase_if(past_last, [&](const LastCommand& last) { return last.console == source.member.node; });
        if ((next.lanes_changed & bit(lane)) != 0) {
            past_last.push_back(
                {source.member.node, {source.member.boot, source.admitted, end.last_command}});
            end.last_command = 0;
        }
    }
    view = std::move(next);
    frontier.lanes.resize(view.sources.size());
    for (std::size_t lane = 0; lane < view.sources.size(); ++lane) {
        frontier.lanes[lane].count = view.sources[lane].count;
    }
}

std::optional<CommandId> Ledger::last_command(NodeId console) const {
    if (const std::optional<Lane> lane = view.lane_of(console);
        lane && frontier.lanes[*lane].last_command != 0) {
        const Source& source = view.sources[*lane];
        return CommandId{source.member.boot, source.admitted, frontier.lanes[*lane].last_command};
    }
    const auto past = std::ranges::find(past_last, console, &LastCommand::console);
    return past == past_last.end() ? std::nullopt : std::optional{past->id};
}

bool Ledger::is_consistent() const {
    if (frontier.lanes.size() != view.sources.size() || frontier.tally.through < view.start.through) {
        return false;
    }
    std::uint64_t parcels = view.start.parcels;
    for (std::size_t lane = 0; lane < view.sources.size(); ++lane) {
        if (frontier.lanes[lane].count < view.sources[lane].count) {
            return false;
        }
        parcels += frontier.lanes[lane].count - view.sources[lane].count;
    }
    return parcels == frontier.tally.parcels;
}

void write(BitWriter& out, const Frontier::LaneEnd& end) {
    write_all(out, end.count, end.last_command);
}

void read(BitReader& in, Frontier::LaneEnd& end) {
    read_all(in, end.count, end.last_command);
}

void write(BitWriter& out, const Frontier& frontier) {
    write_all(out, frontier.tally, frontier.lanes);
}

void read(BitReader& in, Frontier& frontier) {
    read_all(in, frontier.tally, frontier.lanes);
}

void write(BitWriter& out, const LastCommand& last) {
    write_all(out, last.console, last.id.boot, last.id.admitted, last.id.stamp);
}

void read(BitReader& in, LastCommand& last) {
    read_all(in, last.console, last.id.boot, last.id.admitted, last.id.stamp);
}

void write(BitWriter& out, const Checkpoint& checkpoint) {
    const Ledger& ledger = checkpoint.ledger;
    write_all(out, ledger.view, ledger.frontier, checkpoint.decision, ledger.past_last);
    write(out, checkpoint.position.index);
    out.bits(checkpoint.position.hash, hash_bits);
}

void read(BitReader& in, Checkpoint& checkpoint) {
    Ledger& ledger = checkpoint.ledger;
    read_all(in, ledger.view, ledger.frontier, checkpoint.decision);
    read(in, ledger.past_last, in.bits_left() / 8);
    read(in, checkpoint.position.index);
    checkpoint.position.hash = in.bits(hash_bits);
    if (!ledger.is_consistent()) {
        in.fail();
    }
}

}  // namespace emberline::ordering
