#pragma once

#include "core/port/config.h"
#include "core/service/console/command.h"
#include "core/service/roster/roster_log.h"
#include "daemon/logbook/entry_record.h"
#include "store/store.h"

namespace emberline {

inline constexpr std::string_view logbook_folder = "logbook";  // in a console's data folder

// A console's record of the incident: when each entry was stamped, and the receipts of its own commands,
// which the node itself forgets after a while. Nothing on the air or in the order depends on it.
class Logbook {
public:
    // Throws as Store does, if the logbook exists. `roster` is that of the running node, which outlives it.
    Logbook(const std::filesystem::path& data, NodeConfig console, const RosterLog* roster = nullptr);

    void note(const DayClock::Reading& reading);
    void note(const CommandUpdate& progress);
    // Likewise, for a command that the node has kept from an earlier boot.
    void recall(const CommandUpdate& progress);
    [[nodiscard]] std::optional<DayClock::Date> date_of(const Entry& entry) const;
    [[nodiscard]] EntryRecord record_of(const Entry& entry) const;

    [[nodiscard]] WriteBatch unsaved() const;
    [[nodiscard]] Store& store();  // made if need be; throws as Store does
    // If someone has removed its files, all that can still be read, through that index, is unsaved again.
    void renew_if_removed(LogIndex last);
    void on_saved(const WriteBatch& batch);

private:
    void note_first_try(const CommandUpdate& progress);
    [[nodiscard]] Bytes receipts_of(const CommandUpdate& progress) const;
    [[nodiscard]] Bytes receipts_at(LogIndex index) const;
    [[nodiscard]] CommandUpdate with_recorded_receipts(CommandUpdate progress) const;

    std::filesystem::path folder_;
    NodeConfig console_;
    const RosterLog* roster_;
    std::optional<Store> store_;
    DayClock clock_;
    std::map<LogIndex, Stamp> first_tries_;  // the entries of which this console has taken a retry
    Records unsaved_records_;
    std::map<LogIndex, Bytes> salvaged_;
    std::map<LogIndex, CommandUpdate> unsaved_commands_;
};

}  // namespace emberline
