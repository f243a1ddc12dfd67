// Which part of the world the map shows. Places are in the units of land.svg: tenths of
// a degree east and south.

// Latitude is stretched, which keeps the shapes of the temperate lands where most sites are.
const stretch = 1.25;
const world = { west: -1700, east: 1800, north: -800, south: 560 };
// The least that is shown, so that one region's sites still have a coast around them.
const leastSpan = 400;
const marginPixels = 90;

export class Camera {
  #element;
  #fitted = { x: 0, y: 0, scale: 1 };
  // chosen is the viewer's own view, if they have moved the map.
  #chosen = null;

  constructor(element, changed) {
    this.#element = element;
    element.addEventListener("pointerdown", (e) => element.setPointerCapture(e.pointerId));
    element.addEventListener("pointermove", (e) => {
      if (!element.hasPointerCapture(e.pointerId)) return;
      this.#shift(-e.movementX, -e.movementY, 1);
      changed();
    });
    element.addEventListener("dblclick", (e) => {
      const box = element.getBoundingClientRect();
      this.#shift(e.clientX - box.left - box.width / 2, e.clientY - box.top - box.height / 2, 2);
      changed();
    });
    new ResizeObserver(changed).observe(element);
  }

  // zoom by zero goes back to the view that fits all sites.
  zoom(factor) {
    if (factor === 0) this.#chosen = null;
    else this.#shift(0, 0, factor);
  }

  // fit frames the locations above a strip along the bottom.
  fit(locations, stripPixels) {
    const height = this.#element.clientHeight - stripPixels;
    const [xs, ys] = [locations.map((at) => at.lon * 10), locations.map((at) => at.lat * -10)];
    const { west, east, north, south } =
      locations.length === 0 ? world : { west: Math.min(...xs), east: Math.max(...xs), north: Math.min(...ys), south: Math.max(...ys) };
    const room = (pixels) => Math.max(pixels - 2 * marginPixels, pixels * 0.7);
    const scale = Math.min(room(this.#element.clientWidth) / Math.max(east - west, leastSpan), room(height) / stretch / Math.max(south - north, leastSpan / 2));
    // There is little to see near the pole, so the view slides south if it has room.
    const halfHeight = height / 2 / scale / stretch;
    const y = Math.min(Math.max((north + south) / 2, world.north + halfHeight), north + halfHeight * 0.7);
    this.#fitted = { x: (west + east) / 2, y: Math.max(y, (north + south) / 2) + stripPixels / 2 / scale / stretch, scale };
  }

  // transform draws land.svg in this view.
  get transform() {
    const { scale } = this.#view;
    const origin = this.project({ lat: 0, lon: 0 });
    return `translate(${origin.x} ${origin.y}) scale(${scale} ${scale * stretch})`;
  }

  project({ lat, lon }) {
    const { x, y, scale } = this.#view;
    return { x: this.#element.clientWidth / 2 + (lon * 10 - x) * scale, y: this.#element.clientHeight / 2 + (lat * -10 - y) * scale * stretch };
  }

  get #view() {
    return this.#chosen ?? this.#fitted;
  }

  #shift(rightPixels, downPixels, factor) {
    const { x, y, scale } = this.#view;
    this.#chosen = { x: x + rightPixels / scale, y: y + downPixels / scale / stretch, scale: Math.min(Math.max(scale * factor, 0.1), 20) };
  }
}
