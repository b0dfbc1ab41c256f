#include "core/transport.h"

#include "core/mpl/mpl.h"

namespace emberline {

std::unique_ptr<Transport> make_transport(const TransportContext& context) {
    return baseline::make_mpl(context, baseline::mpl_settings);
}

}  // namespace emberline
