// Just enough of a node for repair or a transport to work on.
#pragma once

#include <map>
#include <set>
#include <utility>

#include "core/base/bits.h"
#include "core/transport/sync/fork_watch.h"
#include "core/transport/transport.h"

namespace emberline::testing {

inline Bytes random_bytes(std::uint64_t seed, std::size_t length) {
    Random random{Seed{seed}};
    Bytes bytes(length);
    std::ranges::generate(bytes, [&] { return static_cast<std::uint8_t>(random.next()); });
    return bytes;
}

// Its checkpoint is a view number and a commit point, padded to a chosen length. Its log has one entry a
// message.
class FakeNode final : public OrderFeed, public LogFeed, public NoticeFeed {
public:
    explicit FakeNode(NodeId id) { config.id = id; }

    [[nodiscard]] TransportContext context(Instant now) {
        return {config, BootId{1}, Seed{static_cast<std::uint64_t>(config.id)}, now, *this, *this,
                *this,  forks};
    }
    void advance_to(std::uint64_t messages) { known.commit_point.messages = messages; }
    [[nodiscard]] bool is_whole_through(LogIndex index) const { return tip().index == index && !first_gap(); }

    NodeConfig config;
    Membership view;
    Watermarks known;
    std::map<Stamp, std::uint64_t> counts;  // every source index's, where it can count
    std::size_t checkpoint_bytes = 700;
    std::size_t brief_checkpoint_bytes = 100;
    std::size_t adoptions = 0;
    std::map<LogIndex, Bytes> entries;
    std::vector<LogPosition> tips_heard;
    GossipStore notices;
    std::set<LogIndex> damaged;  // which shows only when they are read
    bool refuses_notices = false;
    bool refuses_checkpoints = false;
    std::vector<TargetReceipt> receipts;
    std::vector<Message> released;
    std::vector<Message> heard;
    std::uint64_t waiting = 0;
    bool lacks = false;
    int width = usual_hops;
    ForkWatch forks{*this, *this, notices};

    [[nodiscard]] const Membership& membership() const override { return view; }
    [[nodiscard]] const Watermarks& watermarks() const override { return known; }
    [[nodiscard]] std::optional<std::uint64_t> count_at(SourceIndex /*source_index*/,
                                                        Stamp stamp) const override {
        return counts.contains(stamp) ? std::optional{counts.at(stamp)} : std::nullopt;
    }
    [[nodiscard]] std::uint64_t backlog() const override { return waiting; }
    [[nodiscard]] bool lacks_a_message() const override { return lacks; }
    [[nodiscard]] std::size_t ready_commands() const override { return 0; }
    void hear_message(Message message) override { heard.push_back(std::move(message)); }
    void hear_watermark(SourceIndex source_index, Watermark watermark) override {
        if (source_index < known.sources.size() && watermark.clock > known.sources[source_index].clock) {
            known.sources[source_index] = watermark;
        }
    }
    void hear_held(VoterIndex voter_index, Stamp held) override {
        if (voter_index < known.held.size()) {
            known.held[voter_index] = std::max(known.held[voter_index], held);
        }
    }
    void hear_tally(Tally /*tally*/) override {}
    void hear_commit_point(Tally /*theirs*/) override {}
    void set_clock_step(Stamp /*step*/) override {}
    void set_siting(const Siting& /*siting*/) override {}
    void set_farthest(std::size_t /*hops*/) override {}
    [[nodiscard]] int width_hops() const override { return width; }
    [[nodiscard]] Duration stretch() const override { return {}; }
    void set_watermarks_delay(Duration /*delay*/) override {}
    void settle(Instant /*now*/, Stamp /*mesh_time*/) override {}
    [[nodiscard]] bool can_stamp() const override { return false; }
    void stamp_one(Instant /*now*/) override {}
    [[nodiscard]] std::vector<Message> take_released() override { return std::exchange(released, {}); }

    [[nodiscard]] Bytes checkpoint(bool brief) const override {
        BitWriter out;
        out.number(view.number);
        out.number(known.commit_point.messages);
        out.raw(random_bytes(known.commit_point.messages, brief ? brief_checkpoint_bytes : checkpoint_bytes));
        return std::move(out).take();
    }
    void adopt(Instant /*now*/, ByteView checkpoint) override {
        if (refuses_checkpoints) {
            return;
        }
        BitReader in(checkpoint);
        view.number = static_cast<ViewNumber>(in.number());
        advance_to(std::max(known.commit_point.messages,
                            in.number_up_to(std::numeric_limits<std::uint32_t>::max())));
        ++adoptions;
    }

    [[nodiscard]] std::optional<IndexRange> first_gap() const override {
        while (entries.contains(prefix_ + 1)) {
            ++prefix_;
        }
        const auto next = entries.upper_bound(prefix_);
        const IndexRange gap{prefix_ + 1, next == entries.end() ? tip().index : next->first - 1};
        return gap.first <= gap.last ? std::optional{gap} : std::nullopt;
    }
    void lose_entry(LogIndex index) {
        entries.erase(index);
        prefix_ = 0;
    }
    [[nodiscard]] bool has_entry(LogIndex index) const override { return entries.contains(index); }
    [[nodiscard]] std::optional<Bytes> packed_entry(LogIndex index) override {
        if (damaged.erase(index) > 0) {
            lose_entry(index);
            return std::nullopt;
        }
        return entries.at(index);
    }
    void hear_entry(LogIndex index, ByteView packed) override {
        entries.try_emplace(index, packed.begin(), packed.end());
    }
    [[nodiscard]] LogPosition tip() const override {
        return {known.commit_point.messages, ~known.commit_point.messages};
    }
    bool start_over(Instant /*now*/) override { return false; }
    Match hear_tip(NodeId /*neighbour*/, LogPosition theirs) override {
        tips_heard.push_back(theirs);
        return Match::unknown;
    }

    [[nodiscard]] const GossipStore& gossip_store() const override { return notices; }
    void hear_notice(Instant /*now*/, const Notice& notice) override {
        if (!refuses_notices) {
            notices.post(notice);
        }
    }

    void hear_receipt(const TargetReceipt& receipt) override { receipts.push_back(receipt); }

private:
    mutable LogIndex prefix_ = 0;
};

}  // namespace emberline::testing
