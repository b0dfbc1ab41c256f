#pragma once

#include "core/replica/log/log.h"
#include "core/service/command/conditions.h"

namespace emberline {

// The replicated log, read as commands: each entry is judged for repeats and conditions as it joins the
// prefix.
class Log final : public replica::Log {
public:
    Log(LogRecords records, const LogReader& reader, WriteQueue& writes, EntryListener on_entry = {},
        const Caps& caps = {});

    // Nothing while the entry is being refilled, or judged again after that.
    [[nodiscard]] std::optional<Entry> entry(LogIndex index);
    [[nodiscard]] bool is_judging(LogIndex index) const { return conditions_.is_judging(index); }
    [[nodiscard]] std::uint64_t verdicts_renewed() const { return conditions_.verdicts_renewed(); }
    [[nodiscard]] LogIndex last_named(NameKey key) const { return conditions_.last_named(key); }
    [[nodiscard]] std::vector<NodeId> units_named() const { return conditions_.units_named(); }
    [[nodiscard]] std::vector<NameKey> zones_named() const { return conditions_.zones_named(); }
    [[nodiscard]] Repeats& repeats() { return repeats_; }
    // Under its keys of standing.h. It does that itself for each entry that joins the prefix.
    void file(const Entry& entry, const StoredEntry& stored);
    // The last entry before `index` that has that key, or may have it. 0 if there is none.
    [[nodiscard]] LogIndex last_filed_before(LogIndex index, std::uint64_t key) const;
    // The keys of the entries up to this one are not known.
    [[nodiscard]] LogIndex unfiled_through() const;

private:
    [[nodiscard]] std::vector<Draft> split(const Message& message) const override;
    [[nodiscard]] Framing framing_of(const StoredEntry& entry) const override;
    [[nodiscard]] bool judge(LogIndex index, StoredEntry& entry) override;
    void on_idle() override { conditions_.resume(); }

    Repeats repeats_;
    Conditions conditions_;
    TryIndex standing_keys_;
};

}  // namespace emberline
