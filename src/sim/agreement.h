#pragma once

#include <map>
#include <set>

#include "core/entry/entry.h"
#include "core/port/mesh_keys.h"
#include "sim/age_check.h"
#include "sim/saved_copies.h"
#include "sim/span_check.h"

namespace emberline {

// Checks one mesh's answers as they are given, and throws BrokenInvariant at the first wrong one. The
// record's judge sees a whole run afterwards; this stops at the step that went wrong, with the nodes intact.
class Agreement {
public:
    // An entry of the one log. Field order is delivery order.
    struct Command {
        Stamp stamp = 0;
        NodeId console{};
        Digest digest = 0;
        auto operator<=>(const Command&) const = default;
    };

    // All tries of one retry key are one command, whatever the console has forgotten between them.
    void submitted(NodeId console, Digest digest, TrueTime now, const std::string& retry_key = {});
    // It expired, so nobody may deliver it.
    void withdrawn(NodeId console, Digest digest);
    // The log lacks it so far. A retry at a console that has forgotten this may still send it.
    void unsent(NodeId console, Digest digest) const;
    void accepted(const Command& command);
    void delivered(const Entry& entry, Digest digest, TrueTime now);
    // An age counts from the stamping, or for a command with targets from its submission. It may be too
    // large.
    void aged(const Entry& entry, const Freshness& freshness, TrueTime now) const;
    // An order to go on gave up the entries past that index, so nobody may deliver them any more.
    void give_up_after(LogIndex last) {
        log_.resize(last);
        hashes_.resize(last);
        verdicts_.resize(last);
        births_.resize(last);
        entries_.resize(std::min(entries_.size(), births_.size()));
        spans_.give_up_after(last);
        has_one_history_ = false;
        awaited_.clear();
    }
    // From here on several logs may grow, and somebody else checks them.
    void stand_down() {
        is_on_duty_ = false;
        entries_.clear();
        awaited_.clear();
    }
    // Null past the point of an order to go on.
    [[nodiscard]] const Entry* entry_of_all_histories(LogIndex index) const {
        return index <= entries_.size() ? &entries_[static_cast<std::size_t>(index - 1)] : nullptr;
    }
    [[nodiscard]] AgeCheck& ages() { return ages_; }
    [[nodiscard]] SpanCheck& spans() { return spans_; }
    // Hosts tell it of every view and every write.
    [[nodiscard]] SavedCopies& copies() { return copies_; }
    // A second copy of this console runs, so one may send what the other calls unsent.
    // The bundles of this id from before that order are void.
    void note_voided(NodeId node, AdminNumber order) { voided_[node] = order; }
    // A console whose bundle has followed so many orders took this command.
    void note_bundle(NodeId console, Digest digest, AdminNumber orders) {
        bundles_[{console, digest}] = orders;
    }
    // Whether its sender's or its reader's keys have changed since, so that a true command may count as
    // forged.
    [[nodiscard]] bool may_be_void(const Entry& entry, NodeId reader) const;
    void note_copy(NodeId console) { copied_.insert(console); }

    // The log will hold at least this many entries: those delivered somewhere, and those accepted since.
    [[nodiscard]] LogIndex final_count() const { return is_on_duty_ ? log_.size() + awaited_.size() : 0; }
    // The longest log that any node has delivered.
    [[nodiscard]] const std::vector<Command>& log() const { return log_; }
    [[nodiscard]] const std::vector<Verdict>& verdicts() const { return verdicts_; }

private:
    void extend(const Command& command, const Entry& entry);
    void require_majority(const Command& command) const;
    [[nodiscard]] bool take_submission(NodeId console, Digest digest);

    std::vector<Command> log_;
    std::vector<LogHash> hashes_;
    std::vector<Verdict> verdicts_;
    std::vector<TrueTime> births_;
    std::vector<Entry> entries_;
    bool has_one_history_ = true;
    bool is_on_duty_ = true;
    std::map<std::pair<NodeId, Digest>, TrueTime> last_submitted_;
    std::map<std::pair<NodeId, Digest>, std::size_t> undelivered_;  // tries
    std::map<std::pair<NodeId, Digest>, std::int64_t> uncounted_;   // commands
    std::set<Command> awaited_;                                     // accepted, and past the log's end
    std::map<std::pair<NodeId, Digest>, std::set<std::string>> keys_tried_;
    std::set<NodeId> copied_;
    SavedCopies copies_;
    AgeCheck ages_;
    SpanCheck spans_;
    std::map<NodeId, AdminNumber> voided_;
    std::map<std::pair<NodeId, Digest>, AdminNumber> bundles_;
};

}  // namespace emberline
