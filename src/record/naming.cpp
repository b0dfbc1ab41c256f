#include "record/naming.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <set>

namespace emberline {
namespace {

// Entries that differ only in their index are one command delivered twice, unless it was packed with its
// like.
using Identity = std::tuple<NodeId, Stamp, Digest>;

Identity identity_of(const SeenEntry& entry) {
    return {entry.console, entry.stamp, entry.digest};
}

class Namer {
public:
    Namer(std::span<const CommandRow> commands, std::span<const StampClaim> claims) {
        for (const CommandRow& command : commands) {
            if (!command.refused) {
                unnamed_[{command.console, command.digest}].insert(command.id);
            }
            by_bytes_.try_emplace({command.console, command.digest}, command.id);
        }
        for (const StampClaim& claim : claims) {
            const auto command = std::ranges::lower_bound(commands, claim.command, {}, &CommandRow::id);
            if (command == commands.end() || command->id != claim.command) {
                continue;
            }
            by_stamp_[{command->console, claim.stamp}] = command->id;
            // A console whose disk was rolled back may use a stamp again, so the accepted come first.
            std::set<Claimant>& claimants = claimants_[{command->console, claim.stamp, command->digest}];
            if (claim.accepted) {
                claimants.erase({true, command->id});
            }
            if (!claimants.contains({false, command->id})) {
                claimants.insert({!claim.accepted, command->id});
            }
        }
    }

    // Gives the entry to the next command that claimed it, and keeps that from other entries of the same
    // bytes. Call this in the log's order, and then name() likewise.
    void reserve(const SeenEntry& entry) {
        if (std::set<Claimant>& claimants = claimants_[identity_of(entry)]; !claimants.empty()) {
            const CommandNumber command = claimants.extract(claimants.begin()).value().second;
            reserved_[entry] = named_[identity_of(entry)] = command;
            unnamed_[{entry.console, entry.digest}].erase(command);
        }
    }

    CommandNumber name(const SeenEntry& entry) {
        const auto [named, is_new] = named_.try_emplace(identity_of(entry));
        if (is_new) {
            named->second = best_guess(entry);
        }
        const auto reserved = reserved_.find(entry);
        return latest_[entry.console] = reserved == reserved_.end() ? named->second : reserved->second;
    }

private:
    using Claimant = std::pair<bool, CommandNumber>;  // true if it was not accepted

    CommandNumber best_guess(const SeenEntry& entry) {
        if (std::set<CommandNumber>& alike = unnamed_[{entry.console, entry.digest}]; !alike.empty()) {
            // A console stamps in the order of submission, so one that it passed over was lost in a crash.
            const auto next = alike.upper_bound(latest_[entry.console]);
            return alike.extract(next == alike.end() ? alike.begin() : next).value();
        }
        if (const auto altered = by_stamp_.find({entry.console, entry.stamp}); altered != by_stamp_.end()) {
            return altered->second;
        }
        const auto repeated = by_bytes_.find({entry.console, entry.digest});
        return repeated == by_bytes_.end() ? no_command : repeated->second;
    }

    std::map<Identity, std::set<Claimant>> claimants_;
    std::map<SeenEntry, CommandNumber> reserved_;
    std::map<Identity, CommandNumber> named_;
    std::map<std::pair<NodeId, Digest>, std::set<CommandNumber>> unnamed_;
    std::map<std::pair<NodeId, Stamp>, CommandNumber> by_stamp_;
    std::map<std::pair<NodeId, Digest>, CommandNumber> by_bytes_;
    std::map<NodeId, CommandNumber> latest_;
};

}  // namespace

std::vector<CommandNumber> name_entries(std::span<const SeenEntry> entries,
                                        std::span<const CommandRow> commands,
                                        std::span<const StampClaim> claims) {
    Namer namer{commands, claims};
    std::vector<std::size_t> in_log_order(entries.size());
    std::iota(in_log_order.begin(), in_log_order.end(), 0);
    std::ranges::sort(in_log_order, {}, [&](std::size_t entry) { return entries[entry]; });

    for (const std::size_t entry : in_log_order) {
        namer.reserve(entries[entry]);
    }
    std::vector<CommandNumber> names(entries.size());
    for (const std::size_t entry : in_log_order) {
        names[entry] = entries[entry].has_admin_mark ? mesh_entry : namer.name(entries[entry]);
    }
    return names;
}

}  // namespace emberline
