#pragma once

#include <set>
#include <utility>

#include "core/replica/gossip_store.h"
#include "core/replica/log/entry_store.h"
#include "core/service/roster/roster_log.h"

namespace emberline {

// The authority's records that are in force, each from its index in the log, and the roster that they make.
// They are also held as notices, so a node knows them all although its log has a gap, or started late. A
// notice counts only for a place that the log has reached, and does not contradict.
class AdminChain {
public:
    struct Link {
        UnitRecord order;
        AdminName name{};
        LogIndex index = 0;
    };
    // A UnitRecord has its number here, and no unit. An enrolment has its unit, and a little of its name.
    struct Slot {
        NodeId unit{};
        std::uint32_t serial = 0;
        auto operator<=>(const Slot&) const = default;
    };

    // The references outlive it.
    AdminChain(const NodeConfig& config, const Records& records, const EntryStore& log, WriteQueue& writes,
               GossipStore& gossip_store);

    [[nodiscard]] static NoticeKey key_of(Slot slot);

    // Takes the entries of the log. It passes over a record that does not follow those that it has.
    void on_entry(LogIndex index, const StoredEntry& entry);
    // Call it when the log's tip may have leapt.
    void follow_tip();
    void hear(const Notice& notice);
    // The index of a record past the log's tip means nothing in another history, so that is handed on.
    void enter_history();
    void forget_after(LogIndex index);
    // Asks the consoles to put a UnitRecord or an enrolment in the log.
    void hand_on(ByteView signed_record) { keep(signed_record, unplaced); }

    [[nodiscard]] const RosterLog& roster() const { return roster_; }
    // Of the records that count, and their indexes.
    [[nodiscard]] std::uint64_t digest_through(LogIndex index) const;
    // The lowest index at which the roster has changed since the last call.
    [[nodiscard]] std::optional<LogIndex> take_change() { return std::exchange(changed_at_, std::nullopt); }

    [[nodiscard]] const std::vector<Link>& links() const { return links_; }
    [[nodiscard]] AdminNumber count() const { return static_cast<AdminNumber>(links_.size()); }
    // All zeros if there is no such order yet.
    [[nodiscard]] AdminName name_of(AdminNumber number) const;
    // All that have counted, by index.
    [[nodiscard]] std::map<LogIndex, Bytes> signed_records() const;
    // Those that have been handed on, and would count next.
    [[nodiscard]] std::vector<Bytes> handed_on() const;
    // The ids whose bundles were voided by the orders after `after`, up to `through`.
    [[nodiscard]] std::set<NodeId> voided(AdminNumber after, AdminNumber through = ~AdminNumber{0}) const;
    // Nothing if that id was no valid console at that index.
    [[nodiscard]] std::optional<PublicKey> console_key(NodeId console, LogIndex index) const;
    // Whether the mesh has given the number of any of these to another order.
    [[nodiscard]] bool supersedes(std::span<const Bytes> signed_orders) const;
    // Those that a record has ever made consoles.
    [[nodiscard]] std::set<NodeId> added_consoles() const;
    // The ids that are valid consoles now.
    [[nodiscard]] std::set<NodeId> consoles() const;
    // The ids that are retired, or were consoles once and are none now, unless they are about to come back.
    [[nodiscard]] std::set<NodeId> former_members() const;
    // Whether the records have changed since the last call.
    [[nodiscard]] bool take_news() { return std::exchange(news_, false); }
    [[nodiscard]] bool has_news() const { return news_; }

private:
    static constexpr LogIndex unplaced = end_of_log;

    struct Held {
        AdminRecord record;
        Bytes bytes;
        AdminName name{};
        LogIndex index = unplaced;
    };
    struct Placed {
        LogIndex index = 0;
        AdminName name{};
        Slot slot;
        auto operator<=>(const Placed&) const = default;
    };

    void keep(ByteView signed_record, LogIndex index);
    // Nothing unless it is sound, and earlier than the one that was in its slot.
    [[nodiscard]] std::optional<Slot> hold(ByteView signed_record, LogIndex index);
    void post(Slot slot);
    void drop(Slot slot);
    [[nodiscard]] bool is_contradicted(ByteView signed_record, LogIndex index) const;
    [[nodiscard]] bool follows(AdminNumber number, LogIndex index) const;
    [[nodiscard]] std::set<NodeId> ever_consoles() const;
    void link_up();
    void renew_roster(std::vector<Placed> placed);

    const NodeConfig& config_;
    const EntryStore& log_;
    WriteQueue& writes_;
    GossipStore& gossip_store_;
    std::map<Slot, Held> held_;
    std::multimap<LogIndex, Slot> by_index_;  // all of those that have one
    LogIndex tip_ = 0;                        // of the log, when they were last linked
    std::vector<Link> links_;
    std::vector<Placed> placed_;   // what the roster has been given
    std::vector<Placed> counted_;  // and has taken
    RosterLog roster_;
    std::optional<LogIndex> changed_at_;
    bool news_ = true;
};

}  // namespace emberline
