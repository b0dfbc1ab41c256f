#include "core/port/credentials.h"

#include "core/base/require.h"

namespace emberline {

void require_authority(const Credentials& credentials) {
    if (credentials.empty()) {
        throw InputError(
            "this bundle has no keys from an authority, and no node runs without them. Run `emberline "
            "provision ROSTER --out FOLDER --add-authority` once for the mesh, and install this unit's "
            "bundle again. Its data folder stays as it is");
    }
}

}  // namespace emberline
