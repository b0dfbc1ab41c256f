#include "record/files.h"

#include <fmt/format.h>

#include "core/base/names.h"
#include "core/base/require.h"
#include "scenario/tables.h"
#include "table/files.h"
#include "table/text.h"

namespace emberline {
namespace {

namespace fs = std::filesystem;
using fmt::underlying;

void put_seconds(CsvWriter& table, std::optional<double> seconds) {
    if (!seconds) {
        table.text("");
    } else if (*seconds == never) {
        table.text("inf");
    } else {
        table.number(*seconds, time_decimals);
    }
}

void put_time(CsvWriter& table, std::optional<TrueTime> time) {
    put_seconds(table, time ? std::optional{to_seconds(*time)} : std::nullopt);
}

void write_commands(const fs::path& folder, std::span<const CommandRow> commands) {
    CsvWriter table{folder / commands_file,
                    {"command", "console", "digest", "submitted_s", "accepted_s", "stamped_s", "refused",
                     "confirmed_s", "superseded"}};
    for (const CommandRow& row : commands) {
        table.integer(row.id).integer(underlying(row.console)).text(hex_name(row.digest));
        put_time(table, row.submitted);
        put_time(table, row.accepted);
        put_time(table, row.stamped);
        table.integer(row.refused ? 1 : 0);
        put_time(table, row.confirmed);
        table.integer(row.superseded ? 1 : 0).end_row();
    }
    table.finish();
}

void write_airtime(const fs::path& folder, const Rows<AirRow>& air) {
    CsvWriter table{folder / airtime_file,
                    {"t_s", "purpose", "frames", "bytes", "arrived", "collided", "lost", "unheard"}};
    air([&](const AirRow& row) {
        const AirTally& sum = row.tally;
        put_time(table, row.at);
        table.text(name_of(row.purpose, purpose_names)).integer(sum.frames).integer(sum.bytes);
        table.integer(sum.arrived).integer(sum.collided).integer(sum.lost).integer(sum.unheard).end_row();
    });
    table.finish();
}

void write_latency(const fs::path& folder, std::span<const CommandTiming> timings) {
    CsvWriter table{folder / latency_file,
                    {"command", "console", "submitted_s", "to_stamped_s", "to_accepted_s",
                     "to_first_delivery_s", "to_everywhere_s", "last_node", "to_confirmed_s"}};
    for (const CommandTiming& timing : timings) {
        table.integer(timing.id).integer(underlying(timing.console)).number(timing.submitted, time_decimals);
        for (const auto wait : {timing.stamped, timing.accepted, timing.first_delivery, timing.everywhere}) {
            put_seconds(table, wait);
        }
        table.text(timing.last_node == no_node ? "" : fmt::to_string(underlying(timing.last_node)));
        put_seconds(table, timing.confirmed);
        table.end_row();
    }
    table.finish();
}

}  // namespace

void start_record(const fs::path& folder, const Scenario& scenario) {
    std::error_code error;
    fs::create_directories(folder, error);
    if (error) {
        throw InputError{
            fmt::format("{}: cannot make this folder: {}", printable(folder.string()), error.message())};
    }
    const bool holds_record = fs::exists(folder / scenario_copy_folder);
    for (const std::string_view file :
         {commands_file, deliveries_file, frames_file, airtime_file, latency_file, report_file, page_file}) {
        if (!holds_record && fs::exists(folder / file)) {
            throw InputError{
                fmt::format("{} is not part of an earlier record, and the run would overwrite it: "
                            "choose another output folder",
                            printable((folder / file).string()))};
        }
        fs::remove(folder / file);
    }
    save_scenario(scenario, folder / scenario_copy_folder);
}

CsvWriter open_frames(const fs::path& folder) {
    return {folder / frames_file, {"t_s", "node", "bytes", "received_by", "purpose"}};
}

void write_frame(CsvWriter& table, const AirRow& frame, NodeId sender, std::span<const NodeId> received_by) {
    put_time(table, frame.at);
    table.integer(underlying(sender)).integer(frame.tally.bytes).text(spaced_ids(received_by));
    table.text(name_of(frame.purpose, purpose_names)).end_row();
}

void write_deliveries(const fs::path& folder, const Record& record) {
    CsvWriter table{folder / deliveries_file, {"t_s", "node", "boot", "index", "command", "digest"}};
    record.deliveries([&](const DeliveryRow& row) {
        put_time(table, row.at);
        table.integer(underlying(row.node)).integer(row.boot).integer(row.index);
        row.command == mesh_entry ? table.text(mesh_entry_name) : table.integer(row.command);
        table.text(hex_name(row.digest)).end_row();
    });
    table.finish();
}

void write_results(const fs::path& folder, const Record& record, const RunReport& report) {
    write_commands(folder, record.commands);
    write_airtime(folder, record.air);
    write_latency(folder, report.timings);
    write_text_file(folder / report_file, report_json(report));
}

}  // namespace emberline
