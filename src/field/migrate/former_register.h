// Brings a register of an earlier release up to this one. Bundles that lack keys go on its list of those to
// write anew.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "field/register.h"
#include "scenario/roster.h"

namespace emberline {

// For a register from before release 3.0.0, whose other fields have been read.
void upgrade_register(Register& known, const nlohmann::json& document, const std::filesystem::path& folder);
void note_consoles_to_renew(Register& known, const std::filesystem::path& folder);
// Gives the folder's mesh an authority. Throws InputError if it has one, and no bundle is left to write.
void add_authority(const Roster& roster, const std::filesystem::path& folder, bool demands_proof);

}  // namespace emberline
