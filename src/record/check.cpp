#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "core/base/names.h"
#include "core/base/require.h"
#include "record/files.h"
#include "record/recorder.h"
#include "scenario/tables.h"
#include "table/text.h"

namespace emberline {
namespace {

namespace fs = std::filesystem;

constexpr std::int64_t count_max = std::numeric_limits<std::int64_t>::max();

std::uint64_t count_in(const CsvReader& table, CsvColumn column) {
    return static_cast<std::uint64_t>(table.integer(column, 0, count_max));
}

TrueTime time_in(const CsvReader& table, CsvColumn column) {
    return from_seconds(table.number(column, -scenario_seconds_max, scenario_seconds_max));
}

std::optional<TrueTime> optional_time_in(const CsvReader& table, std::optional<CsvColumn> column) {
    return column && !table.text(*column).empty() ? std::optional{time_in(table, *column)} : std::nullopt;
}

Digest digest_in(const CsvReader& table, CsvColumn column) {
    const std::optional<Digest> digest = from_hex_name(table.text(column));
    if (!digest) {
        table.fail(column, "is not 16 hex digits");
    }
    return *digest;
}

Purpose purpose_in(const CsvReader& table, CsvColumn column) {
    const std::optional<Purpose> purpose = from_name<Purpose>(table.text(column), purpose_names);
    if (!purpose) {
        table.fail(column, fmt::format("is not one of {}", fmt::join(purpose_names, ", ")));
    }
    return *purpose;
}

std::vector<CommandRow> read_command_rows(const fs::path& path, const Scenario& scenario) {
    CsvReader table{path, {"command", "console", "digest", "submitted_s", "accepted_s"}};
    const CsvColumn id = table.column("command");
    const CsvColumn console = table.column("console");
    const CsvColumn digest = table.column("digest");
    const CsvColumn submitted = table.column("submitted_s");
    const CsvColumn accepted = table.column("accepted_s");
    const auto stamped = table.find_column("stamped_s");
    const auto refused = table.find_column("refused");
    const auto confirmed = table.find_column("confirmed_s");
    const auto superseded = table.find_column("superseded");
    std::map<CommandNumber, CommandRow> by_id;
    while (table.next()) {
        const CommandRow row{static_cast<CommandNumber>(table.integer(id, 1, count_max)),
                             known_node(table, console, scenario),
                             digest_in(table, digest),
                             time_in(table, submitted),
                             optional_time_in(table, accepted),
                             optional_time_in(table, stamped),
                             refused && table.integer(*refused, 0, 1) == 1,
                             optional_time_in(table, confirmed),
                             superseded && table.integer(*superseded, 0, 1) == 1};
        if (!by_id.emplace(row.id, row).second) {
            table.fail(id, "is listed twice");
        }
    }
    std::vector<CommandRow> rows;
    rows.reserve(by_id.size());
    for (const auto& [command, row] : by_id) {
        rows.push_back(row);
    }
    return rows;
}

void play_deliveries(const fs::path& path, const Scenario& scenario, const auto& see) {
    CsvReader table{path, {"t_s", "node", "boot", "index", "command", "digest"}};
    const CsvColumn time = table.column("t_s");
    const CsvColumn node = table.column("node");
    const CsvColumn boot = table.column("boot");
    const CsvColumn index = table.column("index");
    const CsvColumn command = table.column("command");
    const CsvColumn digest = table.column("digest");
    while (table.next()) {
        see({time_in(table, time), known_node(table, node, scenario),
             static_cast<std::uint32_t>(table.integer(boot, 1, std::numeric_limits<std::uint32_t>::max())),
             count_in(table, index),
             table.text(command) == mesh_entry_name ? mesh_entry : count_in(table, command),
             digest_in(table, digest)});
    }
}

void play_airtime(const fs::path& path, const auto& see) {
    CsvReader table{path, {"t_s", "purpose", "frames", "bytes"}};
    const auto count = [&](std::string_view name) { return count_in(table, table.column(name)); };
    while (table.next()) {
        see({time_in(table, table.column("t_s")),
             purpose_in(table, table.column("purpose")),
             {count("frames"), count("bytes"), count("arrived"), count("collided"), count("lost"),
              count("unheard")}});
    }
}

void play_frames(const fs::path& path, const auto& see) {
    CsvReader table{path, {"t_s", "bytes"}};
    const CsvColumn time = table.column("t_s");
    const CsvColumn bytes = table.column("bytes");
    const auto purpose = table.find_column("purpose");
    while (table.next()) {
        see({time_in(table, time),
             purpose ? purpose_in(table, *purpose) : Purpose::data,
             {.frames = 1, .bytes = static_cast<std::uint64_t>(table.integer(bytes, 1, frame_bytes_max))}});
    }
}

// Where every frame is listed, the list is what counts; the sums add only what became of the frames.
void play_air(const fs::path& folder, const auto& see) {
    if (!fs::exists(folder / frames_file)) {
        play_airtime(folder / airtime_file, see);
        return;
    }
    play_frames(folder / frames_file, see);
    if (fs::exists(folder / airtime_file)) {
        play_airtime(folder / airtime_file, [&](AirRow row) {
            row.tally.frames = row.tally.bytes = 0;
            see(row);
        });
    }
}

}  // namespace

RunReport check_record(const fs::path& folder) {
    if (std::error_code unreadable; !fs::exists(folder / scenario_copy_folder, unreadable)) {
        throw InputError{
            fmt::format("{} is not a run's record: it has no {} folder. Give the --out folder of "
                        "`emberline sim` or `emberline cluster run`",
                        printable(folder.string()), scenario_copy_folder)};
    }
    const Scenario scenario = load_scenario(folder / scenario_copy_folder);
    const std::vector<CommandRow> commands = read_command_rows(folder / commands_file, scenario);
    return judge({scenario, commands,
                  [&](const auto& see) { play_deliveries(folder / deliveries_file, scenario, see); },
                  [&](const auto& see) { play_air(folder, see); }});
}

}  // namespace emberline
