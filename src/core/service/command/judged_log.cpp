#include "core/service/command/judged_log.h"

#include "core/entry/admin_record.h"
#include "core/entry/command_body.h"
#include "core/entry/command_pack.h"
#include "core/service/command/standing.h"

namespace emberline {

static_assert(entry_keys_max <= entry_links_max && pack_commands_max <= message_entries_max);

namespace {

// An entry is announced as it came from the air, which brings no dictionary.
EntryListener with_dictionary(EntryListener listener, const Dictionary& dictionary) {
    if (!listener || dictionary.empty()) {
        return listener;
    }
    return [listener = std::move(listener), dictionary](LogIndex index, StoredEntry entry) {
        entry.dictionary = dictionary;
        listener(index, entry);
    };
}

}  // namespace

Log::Log(LogRecords records, const LogReader& reader, WriteQueue& writes, EntryListener on_entry,
         const Caps& caps)
    : replica::Log(records, reader, writes, with_dictionary(std::move(on_entry), records.dictionary), caps),
      repeats_(state(),
               [this](LogIndex index) {
                   return index < first_index() ? entry_store().peek(index) : entry_store().read(index);
               },
               {records.notes, writes}),
      conditions_(entry_store(), writes, repeats_, std::move(records.last_named)),
      standing_keys_(records.notes, writes, standing_page_prefix) {
    entry_store().set_dictionary(records.dictionary);
}

std::vector<Draft> Log::split(const Message& message) const {
    return commands_in(message);
}

// A proof covers a message, and comes with its last entry.
Log::Framing Log::framing_of(const StoredEntry& entry) const {
    const ProofKind proof = proof_kind_of(entry);
    if (proof == ProofKind::none) {
        return Framing::unknown;
    }
    return proof == ProofKind::in_pack ? Framing::inside : Framing::last;
}

bool Log::judge(LogIndex index, StoredEntry& entry) {
    if (!has_tag_or_address(entry) && !may_hold_admin_record(entry.body)) {
        return true;
    }
    const Entry opened = open_entry(index, entry);
    if (!conditions_.judge_next(opened, entry)) {
        return false;
    }
    file(opened, entry);
    return true;
}

void Log::file(const Entry& entry, const StoredEntry& stored) {
    for (const StandingKey key : stored.repeat_of ? std::vector<StandingKey>{} : standing_keys_of(entry)) {
        standing_keys_.add(key, entry.index);
    }
}

LogIndex Log::unfiled_through() const {
    return std::max(state().base.index, standing_keys_.dropped_through());
}

LogIndex Log::last_filed_before(LogIndex index, std::uint64_t key) const {
    if (index - 1 > state().judged.index) {
        return index - 1;
    }
    return std::max(standing_keys_.last_before(key, index), std::min(unfiled_through(), index - 1));
}

std::optional<Entry> Log::entry(LogIndex index) {
    std::optional<StoredEntry> stored = index <= delivered() ? entry_store().read(index) : std::nullopt;
    if (!stored) {
        return std::nullopt;
    }
    Entry entry = open_entry(index, *stored);
    if (stored->verdict || (!entry.if_quiet_since && !try_tag_of(entry))) {
        return entry;
    }
    return conditions_.judge_again(index, *stored) ? std::optional{open_entry(index, *stored)} : std::nullopt;
}

}  // namespace emberline
