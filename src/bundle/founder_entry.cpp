#include "bundle/founder_entry.h"

#include <fmt/core.h>

#include "bundle/private_files.h"
#include "bundle/secrets.h"
#include "core/base/names.h"
#include "store/files.h"

namespace emberline {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view claim_prefix = "founder-claim-";
constexpr std::string_view discarded_mark = "replaced-before-founding";

std::string entry_text(const NodeConfig& config) {
    return fmt::format("Node {} founds mesh {}. Its first start uses this file up. Never restore it.",
                       static_cast<unsigned>(config.id), hex_name(config.mesh));
}

// Its name says all, so it may have any owner.
fs::path used_mark(const fs::path& folder, const NodeConfig& config) {
    return folder / fmt::format("founded-{}-{}", hex_name(config.mesh), static_cast<unsigned>(config.id));
}

bool holds_entry(const fs::path& folder, const NodeConfig& config) {
    const fs::path entry = folder / bundle_founder_file;
    return exists(entry) && read_one_line(entry) == entry_text(config);
}

}  // namespace

void write_founder_entry(const fs::path& folder, const NodeConfig& config) {
    fs::remove(used_mark(folder, config));
    fs::remove(folder / discarded_mark);
    write_private_file(folder / bundle_founder_file, entry_text(config) + '\n');
}

bool has_founder_entry(const fs::path& folder, const NodeConfig& config) {
    return !exists(used_mark(folder, config)) && holds_entry(folder, config);
}

bool has_foreign_founder_entry(const fs::path& folder, const NodeConfig& config) {
    return exists(folder / bundle_founder_file) && !holds_entry(folder, config);
}

void use_founder_entry(const fs::path& folder, const NodeConfig& config) {
    if (exists(folder / bundle_founder_file)) {
        fs::rename(folder / bundle_founder_file, used_mark(folder, config));
    }
    sync_folder(folder);
}

void note_past_founding(const fs::path& folder, const NodeConfig& config) {
    if (std::ranges::count(config.founders, config.id, &Founder::node) == 0) {
        return;
    }
    try {
        if (const fs::path mark = used_mark(folder, config); !exists(mark)) {
            write_private_file(mark, entry_text(config) + '\n');
        }
    } catch (const std::system_error&) {
        // A bundle without an entry may be read-only.
        return;
    }
}

void discard_founder_entry(const fs::path& folder) {
    if (exists(folder / bundle_founder_file)) {
        fs::rename(folder / bundle_founder_file, folder / discarded_mark);
        sync_folder(folder);
    }
}

bool was_founder_entry_discarded(const fs::path& folder) {
    return exists(folder / discarded_mark);
}

// No rename reaches from a stick to the unit. So the unit writes a claim under a name of its own, the source
// gives its entry that name, and only a claim that is answered so becomes the unit's entry.
void move_founder_entry(const fs::path& source, const fs::path& folder, const NodeConfig& config) {
    if (has_founder_entry(source, config)) {
        const std::string claim = fmt::format("{}{}", claim_prefix, hex_name(fresh_number()));
        write_private_file(folder / claim, entry_text(config) + '\n');
        fs::rename(source / bundle_founder_file, source / claim);
    }
    for (const fs::path& claim : std::vector<fs::path>{fs::directory_iterator{folder}, {}}) {
        if (!claim.filename().string().starts_with(claim_prefix)) {
            continue;
        }
        if (const fs::path answer = source / claim.filename(); exists(answer)) {
            sync_folder(source);
            fs::rename(claim, folder / bundle_founder_file);
            sync_folder(folder);
            remove_for_good(answer);
        } else {
            remove_for_good(claim);
        }
    }
}

void spend_founder_entry(const fs::path& folder) {
    remove_for_good(folder / bundle_founder_file);
}

}  // namespace emberline
