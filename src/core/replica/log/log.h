#pragma once

#include <deque>

#include "core/port/caps.h"
#include "core/replica/log/gap_filler.h"

namespace emberline::replica {

// A node's log: ordering appends at its tip, repair fills its gaps, and applications get its saved prefix.
// Bodies are bytes to it. The service derives from it, and gives them their meaning.
//
//     base       delivered    judged                         tip
//      |------------|-----------|- - - gap - - -|-------------|
//                     unsaved
class Log : public OrderLog, public LogFeed {
public:
    // `on_entry` sees each entry as it is stored, and again as it joins the prefix, with its verdict.
    Log(const LogRecords& records, const LogReader& reader, WriteQueue& writes, EntryListener on_entry = {},
        const Caps& caps = {});

    void append(NodeId console, const Message& message) override;
    void jump_to(LogPosition position) override;
    void bound_tip(Stamp through) override { tip_bound_ = through; }
    void doubt_past() override;
    [[nodiscard]] LogPosition tip() const override { return state().tip; }
    [[nodiscard]] bool is_whole() const override;
    [[nodiscard]] std::optional<LogIndex> first_missing() const override;
    [[nodiscard]] bool has_given_up_past() const override { return state().base.index > 0 && !is_halted(); }
    [[nodiscard]] bool is_provisional() const override;
    void start_over() override;
    [[nodiscard]] Stamp stamp_before(LogIndex index) override;
    void rebuild(std::span<const SkippedMessage> messages) override;

    [[nodiscard]] std::optional<IndexRange> first_gap() const override { return filler_.wanted(); }
    [[nodiscard]] bool has_entry(LogIndex index) const override;
    [[nodiscard]] std::optional<Bytes> packed_entry(LogIndex index) override;
    [[nodiscard]] std::optional<Bytes> presumed_entry(LogIndex index) override;
    [[nodiscard]] std::optional<LogIndex> proof_wanted() const override { return filler_.proof_wanted(); }
    [[nodiscard]] unsigned doubts() const override { return doubts_; }
    void hear_entry(LogIndex index, ByteView packed) override;
    [[nodiscard]] std::optional<LogPosition> contradicted() const override { return filler_.contradicted(); }
    [[nodiscard]] std::optional<LogHash> hash_at(LogIndex index) override {
        return entry_store_.hash_at(index);
    }
    Match hear_tip(NodeId neighbour, LogPosition theirs) override;
    void halt_for(NodeId neighbour, LogIndex index) override { entry_store_.halt({index, neighbour}); }
    void stand_by(LogIndex index) override;

    // Until this data folder has seen the order work, an empty log keeps back what it fetches.
    void set_has_seen_order(bool has_seen);
    // It goes on taking and serving entries, and delivers none.
    void set_holds_back(bool holds_back);
    // Likewise, but only for a moment: its listener still sees each entry as it is stored.
    void set_hesitates(bool hesitates);
    [[nodiscard]] bool is_hesitating() const {
        return hesitates_ && state().judged.index < state().tip.index;
    }
    // Drops the entries past that one, none of which is delivered, and forgets any fork.
    void end_at(LogPosition last);
    // Gives up whatever is missing, now and when the node first learns where the mesh's log ends.
    void start_at_present();
    // It has learnt that. An order that stayed armed would skip what a later outage makes it miss.
    void spend_late_start_order();
    // The longest log that a neighbour has shown in this boot is as long as this one, and is not blank.
    [[nodiscard]] bool is_level_with_neighbours() const {
        return highest_tip_heard_ == tip().index && highest_tip_heard_ > inherited_;
    }

    // Call step() after a durable write, and before a batch leaves if needs_step().
    [[nodiscard]] bool needs_step() const { return entry_store_.has_changed(); }
    void step();
    // The entries delivered since the last call.
    [[nodiscard]] std::optional<IndexRange> take_delivered();

    [[nodiscard]] const LogState& state() const { return entry_store_.state(); }
    [[nodiscard]] LogIndex first_index() const { return state().base.index + 1; }
    [[nodiscard]] LogIndex delivered() const { return delivered_; }
    // Those two, as applications are told them. A provisional log may yet take a late start back.
    [[nodiscard]] IndexRange readable() const;
    [[nodiscard]] bool is_halted() const override { return state().fork.has_value(); }
    // Entries from this index on were all ordered here, in this boot.
    [[nodiscard]] LogIndex first_live() const { return first_live_; }
    // Of an entry that it may lack: neither that nor an earlier one has a later stamp.
    [[nodiscard]] std::optional<Stamp> stamp_bound(LogIndex index) const;
    [[nodiscard]] EntryStore& entry_store() { return entry_store_; }
    [[nodiscard]] const EntryStore& entry_store() const { return entry_store_; }
    [[nodiscard]] const GapFiller& filler() const { return filler_; }

protected:
    enum class Framing : std::uint8_t {
        unknown,
        inside,
        last
    };  // what an entry shows of its place in its message

private:
    // The bodies of the entries that a message becomes; `message_entries_max` at most.
    [[nodiscard]] virtual std::vector<Draft> split(const Message& message) const = 0;
    [[nodiscard]] virtual Framing framing_of(const StoredEntry& entry) const = 0;
    // Sees each entry before it joins the prefix, and may save notes with it. False holds it back until the
    // next step.
    [[nodiscard]] virtual bool judge(LogIndex index, StoredEntry& entry) = 0;
    // All that is judged is saved.
    virtual void on_idle() = 0;

    struct Unsaved {
        WriteId write = 0;
        LogIndex judged = 0;
    };

    struct Place {
        LogIndex index = 0;
        std::pair<Stamp, NodeId> order;
        bool ends_message = false;
    };

    void append_entry(StoredEntry entry);
    [[nodiscard]] std::optional<StoredEntry> entry_before(LogIndex index);
    [[nodiscard]] bool is_in_doubt(LogIndex index) const {
        return index > inherited_ && filler_.doubts(index);
    }
    void skip_gaps();
    [[nodiscard]] bool keeps_back(LogIndex index) const;
    [[nodiscard]] bool judge_next();
    [[nodiscard]] bool lacks_end_of_pack(LogIndex index, const StoredEntry& entry) const;
    [[nodiscard]] bool take_in_order(LogIndex index, const StoredEntry& entry);
    void announce(LogIndex index, const StoredEntry& entry) const;

    WriteQueue& writes_;
    EntryListener on_entry_;
    EntryStore entry_store_;
    GapFiller filler_;
    LogState blank_;
    LogIndex inherited_;
    bool late_start_ordered_;
    bool has_seen_order_ = true;
    bool holds_back_ = false;
    bool hesitates_ = false;
    bool has_heard_mesh_ = false;                          // in this boot
    std::optional<Stamp> tip_bound_;                       // once it has
    std::pair<LogIndex, std::optional<Stamp>> last_jump_;  // the tip that it led to, and the bound then
    LogIndex highest_tip_heard_ = 0;
    unsigned doubts_ = 0;
    std::uint64_t damage_seen_ = 0;
    std::optional<WriteId> rereads_after_;  // it saves new damage, and shows that the card answers
    LogIndex delivered_;
    LogIndex reported_;
    LogIndex first_live_;
    std::optional<Place> last_judged_;  // spares reading it again
    std::deque<Unsaved> unsaved_;       // one for each batch not yet durable
};

}  // namespace emberline::replica
