// The files of a run's record. docs/maintainers/scenarios.md describes their columns.
#pragma once

#include <filesystem>

#include "record/report.h"
#include "table/csv_writer.h"

namespace emberline {

inline constexpr std::string_view scenario_copy_folder = "scenario-as-run";
inline constexpr std::string_view commands_file = "commands.csv";
inline constexpr std::string_view deliveries_file = "deliveries.csv";
inline constexpr std::string_view frames_file = "frames.csv";
inline constexpr std::string_view airtime_file = "airtime.csv";
inline constexpr std::string_view latency_file = "latency.csv";
inline constexpr std::string_view report_file = "report.json";
inline constexpr std::string_view page_file = "report.html";

// Clears an earlier record out of `folder` and copies the scenario there. Other files stay.
void start_record(const std::filesystem::path& folder, const Scenario& scenario);

[[nodiscard]] CsvWriter open_frames(const std::filesystem::path& folder);
void write_frame(CsvWriter& table, const AirRow& frame, NodeId sender, std::span<const NodeId> received_by);

void write_deliveries(const std::filesystem::path& folder, const Record& record);
// All the other files.
void write_results(const std::filesystem::path& folder, const Record& record, const RunReport& report);

}  // namespace emberline
